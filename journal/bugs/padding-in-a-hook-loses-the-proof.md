Superseded by [naming a script's own code](../naming-own-code.md).

# Padding in a hook lost the proof

**Found by:** a model-run test of the probe's later tries.

**How it showed:** A hook padded each batch to a multiple of 64, and the run was unverified.

**Cause:** Any longer answer was taken for a soft prompt.

**Fix:** A longer answer is compared at its nearer end, which padding leaves as it is.

**Test:** `test_a_hook_may_pad_the_batch`, in `tests/verify/test_hidden_changes.py`.
