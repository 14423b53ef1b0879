# A restored log lacked lines, or had too many

**Found by:** a model-run test of the operator's tools.

**How it showed:** In four ways. S3 refused one file of the log for a while, and the restore exited with 0 without its lines. Of 45 revocations that a recovery had carried over, some were dropped. Restores from before and after an upgrade broke the chain. And lines that a recovery had given up came back.

**Cause:** An unread file only gave a warning, and a repeat skipped the log. Lines were compared without their names or hashes. The snapshot did not say how many rows of a volume count.

**Fix:** The restore still brings the models back, then exits with 4, and a repeat adds the lines. Lines are compared by hash where they have one. A snapshot records each volume's rows.

**Test:** `test_a_restore_that_cannot_read_the_log_fails_and_its_repeat_adds_it` and `test_a_restore_takes_no_more_lines_from_a_volume_than_its_ledger_counted` in `tests/ops/test_backup_faults.py`, and `test_lines_that_differ_only_in_a_name_or_in_their_hashes_are_all_restored` in `tests/rounds/test_restoring.py`.

**Cost:** After restores from both sides of the upgrade to 0.7.0, the log has the older lines twice, once in each chain. A snapshot that 0.7.0 took can still bring lines that a recovery gave up.
