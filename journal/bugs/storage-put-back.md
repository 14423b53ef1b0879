# A backup's storage was put back unnoticed

**Found by:** a model's review of the backup's encryption.

**How it showed:** With the newest snapshot deleted, `restore` took the one before it and `backup` succeeded, both in silence.

**Cause:** Nothing inside a storage can show that all of it is old, and nothing outside kept a record.

**Fix:** The cluster keeps the id of the last snapshot of each backup. `backup` and a plain `restore` look for it. The work was in not raising false alarms:

| Rule | Fails for |
|---|---|
| The time of the cluster's last backup | Backups to several places |
| The last id for each path | Disks that take turns at one path, or a folder that is begun anew |
| The last id for each series, which snapshots inherit | A copy elsewhere that lags behind |
| The last id for each path and series | Chosen |

A backup of an earlier release takes its oldest snapshot's id as its series. At first it took the newest's, which a model-run test put back past.
An alarm begins a new series. Without that, another such test saw a disk and its copy raise alarms in turn for ever.
That series is a numbered object. Kept only in the newest snapshot, it was missed whenever two ids shared a second, and would have been after a wrong clock.
The series is inside the snapshots, so with a key it cannot be changed. A prune needs no cluster, so it leaves `dropped/ID`, whose name takes the key too.

**Test:** `test_the_cluster_tells_a_storage_that_was_put_back_from_a_prune_and_from_another_disk` in `tests/ops/test_encrypted.py`.

**Cost:** A backup reads one more snapshot. A new cluster, another spelling of the path and an emptied storage are [still not covered](../backup-encryption.md). Without a key, a forger can also write `dropped/ID`.
