# A restore passed over the old cluster's last snapshot if that had no models

**Found by:** a model-run test of restores.

**How it showed:** Revoked tokens worked again, and an erased site's upload counted.

**Cause:** Sites' records were read from the tips, and any snapshot follows one without models.

**Fix:** They are read from the last snapshot of each ledger too.

**Test:** `test_a_restore_heeds_a_last_snapshot_without_models_that_a_new_clusters_follows` in `tests/recovery/test_withdrawal.py`.
