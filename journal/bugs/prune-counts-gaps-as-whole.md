# A prune deleted the last snapshot that had some records

**Found by:** a model-run test of backups.

**How it showed:** The only node could not read its file of scores. `backup` exited with 4, and `prune --keep 1` kept that snapshot and deleted the whole one. After a restore no score could be read.

**Cause:** The prune asked only whether the backup had the blobs that a snapshot lists. The restore wrote the fact of a volume that had no blob.

**Fix:** A snapshot counts against an older one only if that has all of its gaps, and each gap names its file. Never counting one with gaps was simpler, but one file lost for good would then have stopped all pruning.

That alone would move the loss: a cluster that is restored from the snapshot takes whole ones, which displace the old. So a restore takes the missing rows and lines from the last earlier snapshot that has them, and leaves no hole in a book. Doing that in the backup would have kept an erased name in every later snapshot.

**Test:** `test_records_that_the_cluster_has_lost_outlast_a_prune_and_come_back` in `tests/ops/test_backup_faults.py`, and `test_a_volume_that_the_snapshot_lacks_leaves_no_hole_in_its_book` in `tests/rounds/test_restoring.py`.
