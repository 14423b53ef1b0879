# A `--lora` export did not load on FP8 whose last blocks are cut short

**Found by:** a model-run test of transformers' model families.

**How it showed:** With DeepSeek-V3's 576 rows the card's code raised an error. With 192 it loaded, and the logits were 0.9% off.

**Cause:** transformers takes a block to be the shape over the count of scales.

**Fix:** For such a base, the card's code fills each matrix up to whole blocks while transformers unpacks it. To ship those matrices in the adapter
would not have helped, since the error comes before the adapter is loaded.

**Test:** `test_a_lora_export_loads_on_blocks_that_are_cut_short` in `tests/train/test_quantized_bases.py`.

**Cost:** That code wraps a private method of transformers, which the test watches.
