Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# A checkpoint counted again after a change between a pulled and a fresh adapter

**Found by:** a model-run test of the clients. 0.5.0 has it too.

**How it showed:** In round 2 a site changed `fresh`, or pulled at rank 0 after rank 8, and its Trainer resumed round 1's checkpoint. Three of four ways were accepted, and round 1 counted again.

**Cause:** Each check knew only its own kind of start.

**Fix:** After a pull at rank 0, A is compared with the starts that the workspace has pulled at any rank. It is refused if its rows have the signs of one, with a median cosine of 0.6. The signs
spare a fresh adapter from the seed that a head has grown from. After a pull at a higher rank, A is compared with the workspace's fresh adapters. [draws.md](../draws.md) has the figures.
And a Learner looks for its earlier marks in a pulled adapter too. A head can have grown from a mark, so the first rows must have left
those that were loaded (a mean cosine under 0.4) and lie close to the mark (over 0.6).

**Test:** `test_a_checkpoint_is_refused_after_a_change_between_a_pulled_and_a_fresh_adapter` in `tests/train/test_resumed.py`.

**Cost:** A site that begins a fresh adapter from the A of an earlier pull needs `--assume-start`. A Learner copies one row of each A at a load and at a push.

**Still open:** The first needs the workspace, so it passes with curl. Either passes after training that has turned the rows further than those limits,
for which the last test of `tests/arithmetic/test_draws.py` is expected to fail. The workspace's samples need 14 components in all.
