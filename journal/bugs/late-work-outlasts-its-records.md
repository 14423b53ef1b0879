# A Learner sent late work after its data had shrunk

**Found by:** a model-run review of [the bound on claims](claim-outlasts-a-smaller-data-set.md).

**How it showed:** A round of 100 examples missed its close, and the data was cut to 4. A loop of the user's own then claimed 100. A Trainer claimed 4, and still sent the steps on all 100.

**Cause:** The bound mended the number and kept the work. With that work in the upload, neither number is right, and 96 records may have been withdrawn.

**Fix:** A claim records how many examples the site had, where that is known: under the callback, or in a loop that was given no reason to stop early.
If a later push shows fewer, the late work is dropped and the round begins again. The bound is gone.

A loop that was told to stop gives only what it got through, so its calls are the same whether or not its data shrank. It claims the larger number, which is what its upload was trained on.
We tried taking its number for all that it has. That drops the late work of each stopped loop that gets through fewer records the second time, and failed the three tests in which such work must count.
Nor does a count show that records were replaced, or what steps that were never pushed were taken on. See [why a Learner cannot know](../leads-of-training.md#records-that-only-another-trainer-has-seen).

**Test:** `test_late_work_is_not_sent_once_the_data_set_has_shrunk` in `tests/train/test_overlap.py`. It replaces the test of the bound.

**Cost:** A loop that takes fewer examples for reasons of its own, just after a late round, loses that round's work and trains again.
