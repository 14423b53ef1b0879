Superseded by [snapshots](../backup-snapshots.md). A run no longer decides whether it may replace the last backup.

# After a restore in place, the next backup erased newer changes

**Found by.** A model-run test of backup and restore.

**How it showed.** An older backup of the same version was put in its model's place. The scheduled backup then exited
with 0, and the newer folder lost a pin, a hold, a cap, an exclusion and, in a longer run, the pinned version's last
copy.

**Cause.** The folder's last log line was taken as proof that the cluster had every change up to it. A deletion leaves
the log in place, so the line was there and the changes were not.

**Fix.** Once the log shows that a model was put back, its pins, policy, caps and tokens are compared, and each must be
as the folder has it or as the admin has set it since. Exclusions and discards are always compared. A restore adds no
log lines of models that it leaves alone. See [replacing a backup](../replacing-a-backup.md).

**Test.** `tests/rounds/test_restoring.py`:
`test_a_restore_in_place_lets_no_backup_erase_a_change_until_it_is_made_again`.

**Cost.** That folder is refused until the changes are made again. Another folder works at once.
