# A model that was saved just after a drop still held the dropped work

**Found by:** a model-run test of the fixes to the `Learner`.

**How it showed:** A script saved its model after each `push`. One push dropped the late work, and the site was killed. That folder was pushed by hand as verified, and the version held all 8 withdrawn records.

**Cause:** [The note of a drop](dropped-work-pushed-by-hand.md) named only trainings that had saved a state already.

**Fix:** It names each process's present training too. It also keeps the names from earlier drops, which no proof may show.

**Test:** `test_nor_is_a_model_sent_that_was_first_saved_after_its_late_work_was_dropped` in `tests/train/test_unsent.py`.
