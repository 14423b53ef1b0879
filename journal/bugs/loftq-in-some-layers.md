Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# LoftQ passed where it had replaced only some layers

**Found by:** a model-run test of the sites' changes.

**How it showed:** PEFT's LoftQ notebook gives a callback that keeps a layer only if the logits improve. With 14 of 28 kept, a Learner's push was accepted
2 times of 5. On SmolLM2-135M, with 29 of 210 kept, a plain `push` was too, and nearly all that was merged was LoftQ's start.

**Cause:** Three small matrices stood for the whole adapter, and two had to show the start. One whose B was zero also gave a cosine of NaN, which
turned off the test of order.

**Fix:** A matrix whose B is zero is left out. The three with the largest products are judged too, since a borrowed start outweighs ordinary training. Those are
compared only with what quantizing loses: PiSSA and OLoRA replace every layer, and right training may scale one matrix along the base.

**Test:** the two tests in `tests/train/test_loftq.py` whose names end in `where_a_callback_kept_few_layers`.

**Cost:** A push of fresh factors rebuilds two or three more matrices, of at most 2^24 entries each.

**Still open:** In a folder's adapter, LoftQ in one layer alone, or only in larger matrices than that. A lone matrix is not enough to refuse on, since
one of a right adapter reaches half the threshold. The test has that case as an expected failure.
