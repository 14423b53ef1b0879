# `evaluate --export` misread an FP8 base with ragged blocks

**Found by:** a model-run test of training at a site.

**How it showed:** A `--lora` export on a base with 192 rows in blocks of 128 had a loss of 5.2843, and the whole export 5.2748. With 576 rows, or a base of `compressed-tensors`, the command ended in a traceback.

**Cause:** transformers unpacked the base, and it takes a block to be the shape over the count of scales.

**Fix:** The reader that created the model unpacks any quantized base into `--dir`, and transformers loads plain floats.

**Test:** `test_a_lora_export_scores_on_its_quantized_base_as_the_whole_export_does` in `tests/train/test_quantized_bases.py`, for nine formats.

**Cost:** `--dir` needs room for the unpacked base while the command runs.
