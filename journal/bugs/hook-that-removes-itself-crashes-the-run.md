Superseded by [naming a script's own code](../naming-own-code.md).

# A hook that removed itself crashed the run

**Found by:** a model-run test of the probe's later tries.

**How it showed:** A hook with `with_kwargs` removed itself after some batches. If that fell in a try, the script's next pass raised a `TypeError`.

**Cause:** The probe put the hook back, but not its entry in torch's table of hooks that take keywords.

**Fix:** All of torch's tables of forward and backward hooks are put back.

**Test:** `test_a_hook_with_keywords_may_remove_itself_in_a_try`, in `tests/verify/test_hidden_changes.py`.
