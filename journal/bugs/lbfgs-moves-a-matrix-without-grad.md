# L-BFGS moved a matrix that had no `grad`, and that counted as training

**Found by:** a model-run test of [the host's work](../host-work.md), before any release had it.

**How it showed:** In a `Learner`'s second round, a kept L-BFGS moved a matrix that no record had reached. The upload gave it as trained, so it was cover for `min_sites`.

**Cause:** To save time, a matrix without `grad` was no longer held still, since optimizers pass over it. L-BFGS takes its gradient as zero, and moves it along its history.

**Fix:** A step with a closure, which L-BFGS needs, holds those matrices too.

**Test:** `test_the_history_of_lbfgs_does_not_move_a_matrix_that_has_no_grad_at_all` in `tests/train/test_unreached.py`.
