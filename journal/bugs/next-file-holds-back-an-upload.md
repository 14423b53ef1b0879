# The next day's file held back a lost upload

**Found by:** a model-run test of the fixes at sites.

**How it showed:** An upload lost its copies, and `train` was then given a file of other records. `wait` kept the upload back, and said that the untouched first file had changed.

**Cause:** Records that were not in the newest file [counted as withdrawn](lost-copies-resent-with-removed-records.md), even if the two files had nothing in common.

**Fix:** A file that shares no record with an intact first file says nothing about it. `train` on it keeps the upload back without giving it up, and other commands go by the first file. A file that has only some of the records is still a withdrawal.

**Test:** `test_the_next_batch_in_another_file_withdraws_no_record` in `tests/train/test_claims.py`.

**Cost:** An export under a new name that changes every record looks like a next batch. Its old records are withdrawn only once the old file is changed or deleted.
