# An old cluster's snapshot outranked a model that lived on

**Found by:** a model-run test of backups.

**How it showed:** A model was deleted on one cluster and restored on another. A plain restore then chose the first cluster's last snapshot, a prune deleted the live cluster's, and `--forget` could erase the live model.

**Cause:** A deletion counted as later than every state of that model, in any ledger.

**Fix:** A restore records the position that it came from, under a key that outlives the model. A deletion follows only that state of another ledger. `--forget` refuses a model that the newest snapshot of any history has.

The same mistake, taking no evidence for agreement, let a cluster that had gone back outrank a snapshot from before 0.7.0. It must now show that snapshot's newest version by its hash or figures, and have its means, sites, uploads and last line. Otherwise the restore asks for `--snapshot`. A fork inside that snapshot's open round still goes unseen once its sites have pushed again and the log has a volume. The default is then the running cluster, and nothing is deleted.

**Test:** `test_a_deletion_does_not_reach_into_the_cluster_where_the_model_lives_on` and `test_an_earlier_releases_snapshot_is_not_passed_over_for_a_cluster_that_went_back_on_it` in `tests/rounds/test_snapshots.py`, and `test_a_model_that_lives_on_at_another_cluster_cannot_be_forgotten` in `tests/ops/test_backup_faults.py`.

**Cost:** One small key for each model that was ever restored. A restore needs `--snapshot` if 0.7.0 restored a model and deleted it before the next backup, or if the first backup after an upgrade from before 0.7.0 came over 200 rounds later.
