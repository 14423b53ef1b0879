# A damaged label ended an encrypted backup

**Found by:** a model-run test of backups.

**How it showed:** After one flipped bit in a file that holds no data, every backup, prune and plain restore failed.

**Cause:** Up to 0.6.0 the label held the snapshot, so its damage was taken for a snapshot's, and `claim` did not catch it. A damaged list of a killed run did the same.

**Fix:** A label that is too short to hold a snapshot is written again. A longer one that cannot be read stops no backup, and `--drop earlier` replaces it. A damaged list counts as empty.

**Test:** `test_damage_to_a_file_without_data_stops_nothing` in `tests/ops/test_backup_faults.py`.
