# The restore of an old snapshot gave up lines of the log that a later one had

**Found by:** a model-run test of the operator's tools.

**How it showed:** A file of the log was lost. After `restore --model` of a long-deleted model, backups had no gap any more, and a prune deleted the last snapshot with 196 of those lines.

**Cause:** Every restore told the cluster to give up its lost lines, but it looked for them only in the chosen snapshot and one before it.

**Fix:** If the cluster has lost lines, every snapshot of its history is searched, also one with gaps of its own. Nothing is given up while a file of the log could not be read.

**Test:** `test_the_restore_of_an_old_snapshot_gives_up_no_line_that_a_later_one_has` in `tests/ops/test_backup_faults.py`.

**Cost:** Such a restore reads every distinct file of the log in the backup. Any restore holds the cluster's log in memory.
