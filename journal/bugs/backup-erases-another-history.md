Superseded by [snapshots](../backup-snapshots.md). A run no longer decides whether it may replace the last backup.

# A backup overwrites the folder of another history

**Found by:** a model-run test of the operator's tools.

**How it showed:** An old backup was restored, went on, and was backed up to its own folder. A much newer backup was then
restored. The next run into that folder deleted the last copies of two versions, one of them pinned.

**Cause:** Once the folder's version is no longer kept, any restore to a number as high passes for the same history.

The same held for the uploads of the folder's open round, and after every disk of a cluster had been put back at once.

**Fix:** The order of the restores was the wrong thing to ask. A model's `forks` travel with it through every backup, so the
cluster builds on the folder's version if it has the same forks below that number. The open round went on from the folder's
if it was published after the same restore, or after one of a backup that had all of it; the restore's line now names that
backup's life, since counts compare only within one. Disks that are all put back list no fork, so a model also lists the first version
after any node's start, with a digest of the starts (the last 500). For earlier releases, the hashes of all versions that both keep
and the figures of the last 200 rounds must agree too. It also ends a false refusal, after a wrong restore and then a right one.
`restore` made the same mistake, and said that the cluster already had such a model; it now compares the forks too.

That left two cases, both once the round's version has expired. Disks that were put back to earlier in the folder's own round looked like any
restart, and its uploads were deleted. A round that was restored twice was refused, though it lacked nothing. Now each upload, exclusion and
discard names its stretch: a digest of the nodes' starts and the model's deletions. The model lists how far it came in each of its last 500
stretches, and the folder's round went on only if that is as far as the folder came. The log decides only for what an earlier release
accepted, and past those 500. See [replacing a backup](../replacing-a-backup.md).

**Cost:** The two lists add up to 24 kB to a model's round, and an upload's entry has 25 bytes more. If the sites send the very same uploads
again after the disks were put back, the folder is refused all the same once that version has expired.

**Test:** `test_a_backup_of_one_history_is_not_replaced_by_that_of_another` in `tests/rounds/test_restoring.py`, and those
after it. One runs random sequences of uploads, rounds, backups, restores, restarts and disks that are put back against the true ancestry.
