# Dropped late work came back by a checkpoint

**Found by:** a model-run test of the fixes at sites.

**How it showed:** Half of a late site's records were withdrawn. Its round began again, its Trainer resumed that round's checkpoint, and all the withdrawn records reached the version.

**Cause:** [The drop](late-work-outlasts-its-records.md) forgot only the `Learner`'s own copy of the work.

**Fix:** The drop notes on disk each training that has saved a state on this version. A run that goes on from one is neither pushed nor saved for a restart.
That alone would stop a Trainer until someone deleted its checkpoint, so the callback saves none in a round with late work.
A first try gave such a run the verdict "wrong". It was pushed all the same, since the verifier's own proof of the same values outranks that.

**Test:** The two tests in `tests/train/test_unsent.py` whose names end in `late_work_that_was_dropped`.

**Cost:** After a kill in a round with late work, the `Learner` resumes the steps, but the Trainer's optimizer starts anew. A push by hand was [mended later](dropped-work-pushed-by-hand.md).
