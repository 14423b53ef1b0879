# A lower tolerance ended `train` at every site that was uploading

**Found by.** A model-run test of training.

**How it showed.** The admin lowered `upload_tolerance` while a push was on its way. `train` exited with 3, and the
round's work was gone.

**Cause.** Only an upload from the outbox was coded again after that refusal.

**Fix.** A fresh one is too, as long as the tolerance really is lower than the one that it was coded for, which bounds
the repeats.

**Test.** `tests/client/test_keeping.py`: `test_a_push_is_coded_again_if_the_tolerance_is_lowered_on_its_way`.

**Cost.** None.
