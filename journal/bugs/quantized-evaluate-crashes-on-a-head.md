# `evaluate --export --quantize` crashes on a classifier's adapter

**Found by:** a model-run test of training.

**How it showed:** It ended with `KeyError: 'base_model.model.bert.pooler.dense.SCB'`.

**Cause:** `of_export` loads the base with no extras, so PEFT copies modules that are quantized.

**Open.** Left to try: take the extras from the adapter's `modules_to_save`.

**Test:** `test_a_classifiers_adapter_is_scored_on_a_quantized_base` in `tests/train/test_open_classifiers.py`, which is expected to fail.
