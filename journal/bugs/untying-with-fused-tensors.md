# A model with fused tensors could not be untied

**Found by:** a model-run test of transformers' model families.

**How it showed:** `model create` said that the layout lists a tensor twice.

**Cause:** Untying was given both the stored tensors and their parts.

**Fix:** It gets only the stored ones.

**Test:** `test_a_model_with_fused_tensors_can_be_untied` in `tests/train/test_families.py`.

**Cost:** None.
