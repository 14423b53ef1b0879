# A backup overwrites the folder of another history

**Found by:** a model-run test of the operator's tools.

**How it showed:** An old backup was restored, went on, and was backed up to its own folder. A much newer backup was then
restored. The next run into that folder deleted the last copies of two versions, one of them pinned.

**Cause:** Once the folder's version is no longer kept, any restore to a number as high passes for the same history.

**Fix:** Open, and not yet tried. Compare the rounds' `forks`, and the manifests of all versions that both keep.

**Test:** `test_a_backup_of_one_history_is_not_replaced_by_that_of_another` in `tests/rounds/test_restoring.py`, expected to fail.
