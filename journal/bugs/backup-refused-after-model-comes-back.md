Superseded by [snapshots](../backup-snapshots.md). A run no longer decides whether it may replace the last backup.

# Every backup was refused once a deleted model was back

**Found by:** a model-run test of the fixes to backup and restore.

**How it showed.** A site was revoked and its model deleted, the nightly backup ran, and the model was restored from that
folder. Each later backup said that the cluster lacked the end of a token. Revoking again did not help.

**Cause.** A changed token had to be explained by a line that the folder's log did not have yet. A deleted model is
carried over from an earlier run, so it is older than that log, which already had the line.

**Fix.** A restore that leaves a token dead lists it among the site's ended ones. A token in that list needs no line.
Searching the whole log instead would fail once the line had left it.

**Test.** `tests/rounds/test_restoring.py`: `test_a_backup_goes_on_once_its_deleted_model_is_back_without_an_ended_token`.

**Cost.** None known.
