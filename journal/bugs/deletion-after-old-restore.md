# A deletion after a restore by 0.7.0 made rival histories

**Found by:** a model-run test of backups and scores.

**How it showed:** 0.7.0 restored two models on a new cluster, and one was deleted before the next backup. After the upgrade, `restore` asked for `--snapshot` and `--forget` refused.

**Cause:** A deletion counts against another ledger's snapshot only if the model was restored from it, and 0.7.0 did not record that.

**Fix:** Without that record, a snapshot of 0.7.0 counts as the source if the deleting ledger has no part in the model's past, and does not visibly lack the snapshot's last log line.

**Test:** `test_a_deletion_follows_a_restore_that_recorded_no_source` in `tests/rounds/test_snapshots.py`.

**Cost:** If the first cluster lives on under 0.7.0 and shares the backup, only its log can show that it is a rival. Its first snapshot by this release always does.
