# `restore --check` called a whole backup damaged

**Found by.** A model-run test of backup and restore.

**How it showed.** A scheduled backup updated the folder during the check, which then advised using another copy.

**Cause.** Only `backup` took the folder's lock. It deleted files that the check's index still listed. A restore had the
same race.

**Fix.** The check and the restore share the lock, through a descriptor that only reads, so that read-only media still
work.

**Test.** `tests/ops/test_backup_faults.py`: `test_a_backup_waits_for_whoever_reads_the_folder`.

**Cost.** A backup waits for a check or a restore of its folder, and they for it.
