# A Learner pushed an adapter that LoftQ had started

**Found by:** a model's reading of the checks on starts, and then a run.

**How it showed:** `replace_lora_weights_loftq(round.model, ...)` on a 4-bit model was accepted in round 1, and with `fresh=True` in
any round. The merge added the error of quantizing to weights that never had it.

**Cause:** Only a push from a folder looked for borrowed starts. LoftQ's changes no frozen weight, so the Learner's watch saw nothing.

**Fix:** For a 4-bit model, the Learner copies the adapter at the first backward pass that finds a B no longer zero, and compares that with
what quantizing loses. A right adapter has had one step by then, and its A is still as it was drawn. Judging the trained factors was the
other option, but training can outweigh a start, or come to look like one. They are judged only if no such pass was seen.

The first fix looked once, at the first forward pass with gradients on. A model-run test of the sites' changes ran the model before LoftQ, as PEFT's
notebook does, and the shared model gained LoftQ's whole start. Its hook also [kept the model from being pickled](round-model-not-pickled.md).

**Test:** `tests/train/test_loftq.py`.

**Cost:** Where a 4-bit model's adapter starts at zero, one copy of it, and a push rebuilds a few matrices of the base.
