# A token that 0.5.0 had revoked worked again after a restore

**Found by:** a model-run test of the fixes to backup and restore.

**How it showed.** On 0.5.0: a backup, a revocation, and the model's deletion. After the upgrade and a restore the token
worked, though the restore said that it could not.

**Cause.** The notes of ended tokens are written at a deletion, and 0.5.0 writes none.

**Fix.** For an earlier release's backup and a site with no note, the restore reads the admin log. A revocation or rotation
between the backup's revision and the deletion ends the token. The log is bounded, so the warning says that
it depends on a record that may be gone.

**Test.** `tests/rounds/test_restoring.py`: `test_and_one_that_an_earlier_release_has_ended_before_it_deleted_the_model`.

**Cost.** Revisions of two clusters cannot be compared. So on a standby whose copy 0.5.0 deleted, a site that was ever rotated
may need another token, and the restore names it. A backup from a ledger with higher revisions than this one's may still revive one.
