# A withdrawal in an outage was lost if the site had been taken over

**Found by:** a model-run test of identity.

**How it showed:** The next pull followed to the new model without a word, and the old model published the upload.

**Cause:** The note was in the history of one model, which the folder put aside as it turned to another.

**Fix:** The notes have a file of their own, and go to any model that has the same site.

**Test:** `test_and_one_that_was_down_at_the_time` in `tests/recovery/test_withdrawal.py`.
