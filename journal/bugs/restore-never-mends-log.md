# A restore did not bring lost lines of the log back

**Found by:** a model-run test of backups.

**How it showed:** `restore` did nothing until a live model was deleted. Then all lines were back, and `log --verify` still failed.

**Cause:** The log was restored only with a model, and the check failed on any stand-in for a lost line.

**Fix:** Every restore adds the lines that the cluster lacks, by hash, without the names that were erased since. The check passes once each line that another follows is there. Putting the lines back in their places was the other way, but a backup's numbers mean nothing in another ledger. We [later did that](head-does-not-fix-the-order.md), by hash and number.

**Test:** `test_a_restore_brings_back_lost_lines_of_the_log_without_an_erased_name` in `tests/ops/test_backup_faults.py`.
