# A Learner's save with shared and packed experts did not load

**Found by:** a model-run test of transformers' model families.

**How it showed:** `AutoPeftModel` raised a size mismatch on a GLM-4.5 of four layers.

**Cause:** PEFT shortens 20 or more target names to their endings, and on loading takes `up_proj` for an old name of the packed experts.

**Fix:** With packed experts, the whole names are put back into the config.

**Test:** `test_a_learners_save_loads_with_shared_and_packed_experts` in `tests/train/test_families.py`.

**Cost:** None.
