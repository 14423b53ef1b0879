# A restore told the admin to erase an erased site's namesake

- **Found by** a model-run test of the operator's tools.
- **How it showed.** A site was erased, its name was enrolled again, and a backup was taken. The new site's token was rotated. The restore then said that it had brought back an erased site, and asked for `site erase`.
- **Cause.** The warning named each site without a token whose name had ever been erased.
- **Fix.** Wherever a saved model learns of a later erasure, that site is marked by its name and number. The warning goes by that mark.
- **Limit.** It does not name a site that a restore by 0.7.0 brought back before the snapshot. That restore named it.
- **Test.** `test_nor_is_an_erased_sites_namesake_called_erased` in `tests/recovery/test_missing_uploads.py`.
