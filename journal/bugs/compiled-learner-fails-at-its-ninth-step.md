# A compiled Learner failed at its ninth step

**Found by:** a model-run test of outside libraries.

**How it showed:** Under `torch.compile(round.model, fullgraph=True)` each step compiled a new graph, and the ninth raised `FailOnRecompileLimitHit`.

**Cause:** The hook that notes the loss appended to a list, and the compiler guarded on that list's length. Each round also had a hook of its own.

**Fix:** A model has one such hook for all rounds. In a compiled pass it hands the loss through an autograd function, whose backward pass hands on the batch's sum and count, [now through an operator](compiled-loss-is-not-sent.md).
So no output of a graph is kept, which CUDA graphs would forbid. That has not run on a GPU.

**Test:** `test_the_loss_that_is_sent_is_the_mean_of_those_that_were_trained_on` in `tests/train/test_hooks.py` takes 15 steps in three rounds, and fails at any second compilation.
