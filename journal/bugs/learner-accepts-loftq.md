# A Learner pushed an adapter that LoftQ had started

**Found by:** a model's reading of the checks on starts, and then a run.

**How it showed:** `replace_lora_weights_loftq(round.model, ...)` on a 4-bit model was accepted in round 1, and with `fresh=True` in
any round. The merge added the error of quantizing to weights that never had it.

**Cause:** Only a push from a folder looked for borrowed starts. LoftQ's changes no frozen weight, so the Learner's watch saw nothing.

**Fix:** For a 4-bit model, the Learner notes whether the adapter at the first training pass is the one that it gave out. If not,
that start is compared with what quantizing loses. Judging the trained factors was the other option, but training can outweigh a
start, and `round.push` has no `assume_start` for one that only looks borrowed. They are judged only if no pass was seen.

**Test:** `tests/train/test_loftq.py`.

**Cost:** One more hash of a 4-bit model's adapter in each round.
