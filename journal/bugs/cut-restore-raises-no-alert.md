# A model that waited for its restore raised no alert

**Found by:** a model-run test of the operator's tools, with Prometheus.

**How it showed:** After `recover --from snapshot:ID` the restore was cut. No site could work, and no alert was pending. Before the restore began, `status` advised creating a model.

**Cause:** Only finished models had gauges, and `status` knew nothing of those that a recovery had left for a restore.

**Fix:** A model that is unfinished, or that a recovery has left for a restore, counts as stalled. `status` names those whose restore has not begun, in `models_to_restore`.

**Test:** `test_a_model_counts_as_stalled_until_its_restore_has_ended` in `tests/recovery/test_telling.py`.

**Cost:** A restore that takes over five minutes raises the alert too. A model of the snapshot that is no longer wanted does so until it is restored and deleted.
