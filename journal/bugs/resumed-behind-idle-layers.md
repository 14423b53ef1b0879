# A resumed checkpoint hid behind layers that nobody trains

**Found by.** A model-run test that rebuilt situations from public bug reports.

**How it showed.** A model with an audio tower was trained on text alone. A resumed checkpoint passed, and moved the model by 0.83 of the
round before.

**Cause.** Only the first 16,384 values of A were compared with older starts. They were all in the tower, which was the same in every
version.

**Fix.** The gateway, `check` and the workspace take their sample from matrices that have learnt something. The signs
([signed-starts.md](../signed-starts.md)) are read from every matrix, trained or not.

**Test.** `tests/arithmetic/test_signs.py`, `test_a_checkpoint_does_not_hide_behind_matrices_that_were_never_trained`.

**Cost.** None.
