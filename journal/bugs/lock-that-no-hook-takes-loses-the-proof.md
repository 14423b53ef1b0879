Superseded by [naming a script's own code](../naming-own-code.md).

# A lock that no hook takes loses the proof

**Found by:** a model-run test of the verifier's fixes for locks, files, poolers and Ulysses.

**How it showed:** A program held a lock for the whole run, in a dict that a logging hook also writes to. The run was refused.

**Cause:** Any held lock that the script's code could get at ends the proof at the first step.

**What failed:** Watching such a hook in place of a try. That [verified wrong training](hooks-that-swap-weights-are-verified.md), and was undone. Guessing from the code whether it takes the lock was not built, since a wrong guess hangs.

**Still open:** `test_a_lock_that_the_code_does_not_take_may_be_held_all_along` in `tests/verify/test_harmless.py` is expected to fail.
