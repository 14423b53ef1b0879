# A log with a forged `restore_log` line passed its check

**Found by:** model-run tests of the admin's roles and of backups.

**How it showed:** Lines were added or reordered before a kept head, and a `restore_log` line was appended. The check remarked on them and exited with 0, so a nightly job noticed nothing.

**Cause:** A real restore into another cluster leaves the same file, and hashes need no secret. A signature would not help, since the check is against whoever controls the nodes. So either both pass or neither does, and both did.

**Fix:** Neither passes with a head from before that line. The error names the lines and gives the new head, and the auditor accepts the restore by using it. A gap that the log marks as lost and that a restore has filled still passes, since the head fixes both the lines and their true order.
At first it was enough that as many lines were marked as lost, and a model-run test hid a swap with one mark at the end. Each moved line must now belong in a gap, and stand right before a restore's line. That excuse [was later removed](head-does-not-fix-the-order.md).

**Test:** `test_a_line_of_a_restore_does_not_hide_a_change_of_order` and the test before it, in `tests/rounds/test_audit_log.py`.

**Cost:** After a real restore into another cluster, the check with an older head fails until the auditor takes the new one.
