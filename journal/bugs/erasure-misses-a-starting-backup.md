# `erase --backup` gave no id for a backup that had yet to copy

**Found by:** a model's reading of the fix for a backup that is still copying.

**How it showed:** A backup had read the cluster's facts when the site was erased. Its snapshot had the site, and the erasure did not name it.

**Cause:** A run showed in the storage only once it had worked out what to copy.

**Fix:** It writes `unfinished` before it reads the facts. A first backup, which has no snapshot yet, no longer makes the erasure fail.

**Test:** `test_it_names_the_snapshot_of_a_backup_that_has_yet_to_copy` in `tests/ops/test_erasing.py`.

**Cost:** One more small write for each backup.
