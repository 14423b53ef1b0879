# The next day's file held back a lost upload

**Found by:** a model-run test of the fixes at sites.

**How it showed:** An upload lost its copies, and `train` was then given a file of other records. `wait` kept the upload back, and said that the untouched first file had changed.

**Cause:** [By design](lost-copies-resent-with-removed-records.md), records that are not in the newest file count as withdrawn. A next batch and a cleaned export give the same calls, so nothing tells them apart.

**Fix:** The message names this cause too, and the way out: `train` with a file that has all the upload's records. The rule stays.

**Test:** `test_no_command_goes_by_the_old_file_once_train_has_found_fewer_records_in_another` in `tests/train/test_claims.py` holds the rule. None reads the message.

**Cost:** The round waits for that, or for `round drop`.
