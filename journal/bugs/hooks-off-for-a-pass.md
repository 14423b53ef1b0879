# Hooks that are off for a pass go unseen

**Found by:** a model-run test of training at a site.

**How it showed:** A site of rank 2 emptied its modules' forward hooks for each pass, and restored them before the step. It began at a loss of 5.36, where the version had 4.91, and its push was verified.
With that in `evaluate=` alone, 5.36 was filed as the version's score.

**Cause:** The tails act through hooks, and `hooks.objection` was asked only before a step, as [the earlier fix](cleared-hooks-train-another-model.md) left it.

**Fix:** The verifier also asks as each pass with gradients begins, and keeps the answer for the step. While a version is scored, each pass is checked, and one that lacks a hook is refused.

**Cost:** The walk over the modules, measured earlier at 1.3 ms for 32 layers, now runs in each such pass too, and so for each token that `evaluate=` generates.

**Still open:** a copy of the model whose hooks `evaluate=` clears, and hooks that go and come back within one pass.

**Test:** `tests/train/test_unseen_passes.py` has plain, compiled and generating passes and a closure. The copy's test is expected to fail.
