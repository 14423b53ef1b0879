Superseded by [naming a script's own code](../naming-own-code.md).

# A trained hook passed the limit after the last try

**Found by:** a model-run test of the verifier's fixes for locks, files, poolers and Ulysses.

**How it showed:** A hook added a trained vector under a long warm-up. The run had 31 steps, so its last try was at step 16. It was verified and merged, 6% off.

**Cause:** The try at a save had been removed, since it [hung under a lock](save-under-a-lock-hangs.md).

**Fix:** The try is back, with its tests. Like the try at a step, it calls no code that can get at a held lock. Such a save takes 5 s longer.

**Test:** `test_a_hook_is_tried_on_the_state_that_is_saved`, and the cases "at the end" and "before the save", in `tests/verify/test_hidden_changes.py`.
