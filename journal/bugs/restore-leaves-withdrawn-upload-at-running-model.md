# A restore brought news of a withdrawal, and left the upload in a running model's round

**Found by:** reading, during the work on withdrawals.

**How it showed:** The model was restored from one backup, and another model from a later one that knew of the withdrawal. The upload went on counting.

**Cause:** Only the restored model's round was looked at.

**Fix:** A restore takes such uploads out of every round.

**Test:** `test_a_restore_brings_news_of_one_to_a_model_that_is_running` in `tests/recovery/test_withdrawal.py`.
