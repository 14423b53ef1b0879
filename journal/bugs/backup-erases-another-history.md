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

**Cost:** Once a round's version has expired, a folder with uploads to it can be refused though nothing is lacking, if the
round was restored and the restored one was backed up too. The list of starts adds up to 11 kB to a model's round.

**Still open:** If every disk is put back to earlier in the folder's own round, that looks like any restart. Once the round's version
has expired, the folder's uploads to it are deleted, though the round went on without some. Both are expected failures.

**Test:** `test_a_backup_of_one_history_is_not_replaced_by_that_of_another` in `tests/rounds/test_restoring.py`, and those
after it. One runs random sequences of uploads, rounds, backups and restores against the true ancestry.
