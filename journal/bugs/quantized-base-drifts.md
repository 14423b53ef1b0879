# Merging and unmerging ruined a quantized base

**Found.** By a model-run test that rebuilt situations from public bug reports.

**How it showed.** A trainer called `merge_adapter()` and `unmerge_adapter()` after each step, as those that feed a generation
server do. In 40 steps a 4-bit base went from 9% to 112% off the published one, and the push was accepted.

**Cause.** PEFT quantizes again in both calls. The watch took no sample of a quantized weight, on the ground that it cannot be
trained.

**Fix.** The packed bytes and the scales are hashed, in 4 and in 8 bits. That alone would refuse such a trainer after its
training, and in float32 too, where it did no harm. So `merge_adapter` keeps each weight aside and `unmerge_adapter` puts it back.
The base now stays at 9%. While merged, an unquantized weight also holds its tail, since whoever merges means to read the weights.
A quantized one does not: its tail stays beside the layer.

**Test.** `tests/train/test_frozen.py`, `test_merging_and_unmerging_gives_the_weights_back_and_other_changes_are_seen`.

**Cost.** While the adapter is merged, a second copy of its matrices: in the host's memory, or on the device if they are
quantized. Merging and unmerging single layers is refused at the push, also in float32.
