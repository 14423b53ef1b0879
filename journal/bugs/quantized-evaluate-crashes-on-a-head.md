# `evaluate --export --quantize` crashes on a classifier's adapter

**Found by:** a model-run test of training.

**How it showed:** It ended with `KeyError: 'base_model.model.bert.pooler.dense.SCB'`.

**Cause:** `of_export` loads the base with no extras, so PEFT copies modules that are quantized.

**Fix:** The loader spares the modules that the adapter names as trained whole.

**Test:** `test_a_classifiers_adapter_is_scored_on_a_quantized_base` in `tests/train/test_open_classifiers.py`.
