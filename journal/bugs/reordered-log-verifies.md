# A log in another order was verified

**Found by:** a model-run test of backups and scores.

**How it showed:** Lines before a kept head were reordered, and one `restore_log` line was appended. The check said that all lines hold, and no more.

**Cause:** A restore may bring a line that an earlier one follows. The check accepted that in silence.

**Fix:** The check names every line that stands after one that follows it. Failing unless a `lost` line comes first was rejected: a restore that is repeated after an unreadable volume leaves the same order with no such line, and that log would never verify again.

**Test:** `test_a_line_of_a_restore_does_not_hide_a_change_of_order` in `tests/rounds/test_audit_log.py`.

**Cost:** The check [at first still exited with 0](forged-restore-passes.md). A log that was truly mended gets the remark for good.
