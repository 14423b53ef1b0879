# A backup refuses its folder for good after restores with `--model`

**Found by:** a model-run test of the operator's tools.

**How it showed:** Every model was restored on a new cluster, one by one. Each backup into the old folder was refused.

**Cause:** The folder's last line of the admin log is demanded, and such a restore brings only the chosen models' lines.

**Fix:** Open, and not yet tried. Demand only lines that are of a model.

**Test:** `test_a_backup_goes_on_after_its_models_were_restored_one_by_one_elsewhere` in `tests/rounds/test_restoring.py`,
expected to fail.
