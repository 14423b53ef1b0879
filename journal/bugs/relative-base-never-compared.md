Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# A base named by a relative path was compared only from the trainer's directory

**Found by.** A model-run test of the clients and connectors.

**How it showed.** One folder, trained on `models/llama`, was refused in the trainer's directory and accepted from any other.

**Cause.** Two look-ups disagreed. One found the folder above the adapter and so ruled out the hub; the other, which compares, tried only
the current directory.

**Fix.** There is one look-up, and the first folder that it finds is compared.

**Test.** `tests/client/test_named_bases.py`, `test_a_relative_path_is_compared_from_any_directory`. A test in `test_careless.py` had relied
on the bug: its true copy was of a pull at another rank.

**Cost.** A folder of the same name above the adapter is taken for the trainer's, and may call for `--assume-start`.
