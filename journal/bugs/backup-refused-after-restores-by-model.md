Superseded by [snapshots](../backup-snapshots.md). A run no longer decides whether it may replace the last backup.

# A backup refuses its folder for good after restores with `--model`

**Found by:** a model-run test of the operator's tools.

**How it showed:** Every model was restored on a new cluster, one by one. Each backup into the old folder was refused.

**Cause:** The folder's last line of the admin log is demanded, and such a restore brings only the chosen models' lines.

For the same reason, making a lacking change again ended no refusal on a new cluster.

**Fix:** No line is demanded for its own sake. A lost line of a model means that the model has gone back, and its state is then
compared as after a restore in place. The folder keeps the lines that the cluster lacks. Only a rotation that an older ledger
lost must be in the log again, since the acceptance's own revocation would explain the site's state.

**Test:** `test_a_backup_goes_on_after_its_models_were_restored_one_by_one_elsewhere` in `tests/rounds/test_restoring.py`,
and the one after it.
