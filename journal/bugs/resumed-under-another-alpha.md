# A checkpoint that is resumed under another alpha multiplies the earlier rounds

**Found by:** a model-run test of the clients and of training.

**How it showed:** A site pulled one version twice, with alpha 16 and 32, and resumed the first's checkpoint. The model then held
round 1 twice.

**Cause:** The scale is judged only where the config differs from the stamp.

**Fix:** Open, and not yet tried. Judge it also for the other scales at which the workspace pulled that version.

**Test:** `test_a_checkpoint_that_is_resumed_under_another_alpha_is_refused` in `tests/client/test_wrong_starts.py`, expected to
fail.
