# Hooks that are off for a pass go unseen

**Found by:** a model-run test of training at a site.

**How it showed:** A site of rank 2 emptied its modules' forward hooks for each pass, and restored them before the step. It began at a loss of 5.36, where the version had 4.91, and its push was verified.
With that in `evaluate=` alone, 5.36 was filed as the version's score.

**Cause:** The tails act through hooks, and `hooks.objection` is asked only before a step. [The earlier fix](cleared-hooks-train-another-model.md) names this limit, but the manual does not.

**Fix:** Open.

**Test:** `tests/train/test_unseen_passes.py::test_a_step_is_not_verified_if_its_pass_lacked_the_hooks`.
