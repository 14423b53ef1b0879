# `--quantize` refused a model with a linear layer among its extras

**Found by:** a model-run test of a whole programme.

**How it showed:** `train` and `simulate` told the user to set `llm_int8_skip_modules`, which neither offers.

**Cause:** The command's loader is made before the model is known, and quantized the extras too.

**Fix:** A Learner tells that loader the extras.

**Test:** `test_a_linear_layer_that_is_trained_whole_is_not_quantized` in `tests/train/test_families.py`.

**Cost:** None.
