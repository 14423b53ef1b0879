Superseded by [one lasting record for each site](../site-identity.md). Marks by name are now read only in data from before 0.8.0.

# A restore let in a site that was erased while its model was deleted

**Found by:** a model-run test of the operator's tools.

**How it showed:** After `model delete`, `site erase` and `restore`, the site's token worked, its open upload was merged, and the restore did not name it.

**Cause:** For a deleted model the erasure changed only the log, since it knew neither the token nor the upload.

**Fix:** It marks the site by name in the ended tokens of each deleted model of that name. A restore from before that deletion ends the token, sets the upload aside and names the site.

**Test:** `test_a_site_that_is_erased_while_its_model_is_deleted_stays_out_after_a_restore` in `tests/ops/test_going_back.py`.

**Cost:** An erasure reads the log once more if any model is deleted.
