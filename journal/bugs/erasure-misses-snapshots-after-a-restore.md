# After a restore, an erasure did not name all snapshots

**Found by:** a model's reading of the erasure's report.

**How it showed:** Without `--backup`, it said that only snapshots from before 0.7.0 were not in the log. Nor are those from after the one that was restored. And if a restore had put the site's enrolment at the log's end, it named none from before that.

**Cause:** It took the log for whole and in order.

**Fix:** In a log with a restore or a loss it names all snapshots. It says which ones the log cannot have, and that `--backup` finds them. A take-over counts as an enrolment.

**Test:** `test_an_enrolment_that_a_restore_has_put_at_the_logs_end_hides_no_snapshot` in `tests/ops/test_erasing.py`.
