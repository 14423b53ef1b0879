# A `--lora` export left half of an untied pair random

**Found by:** a model-run test of transformers' model families.

**How it showed:** With `--extras embed_tokens` on a tied model, the export loaded by its own card had a random `lm_head`, and logits 135% off.

**Cause:** The export has the untied config and the trained half. The original base lacks the other half.

**Fix:** The adapter also holds the tensor that untying added. No field records which that is, and the layouts that exist cannot get one. But it is
always the last tensor, with the shape, dtype and file of an extra, and a wrong guess only repeats what the base has.

**Test:** `test_a_lora_export_brings_the_half_of_the_pair_that_the_original_lacks` in `tests/train/test_tied.py`.

**Cost:** Such an export is larger by that tensor.
