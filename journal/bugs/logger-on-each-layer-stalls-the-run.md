Superseded by [naming a script's own code](../naming-own-code.md).

# A logger on each layer stalled the run

**Found by:** a model-run test of the probe's later tries.

**How it showed:** With 224 hooks that append to one dict of lists, each later try took longer and more memory than the one before.

**Cause:** Each pass copied the whole growing log once for each hook.

**Fix:** A logger is tried once. The hooks' state is walked once for all, unless one of them cannot be undone.

**Test:** `test_a_logger_is_tried_once`, in `tests/verify/test_hidden_changes.py`.
