# A new cluster restored a storage that was put back, without a word

**Found by:** a model's review of the backup's encryption, and [left open](storage-put-back.md).

**How it showed:** After the loss of a cluster, `restore` took the older snapshot of a storage that had been put back, or of a copy that lagged. So did the same cluster under another spelling of the path.

**Cause:** Only the cluster remembered the last snapshot, and only by its path.

**Fix:** The machine that runs `backup` remembers it too, by the backup's series. A `restore` there needs `--snapshot` if that snapshot is gone and no prune has dropped it.
To demand `--snapshot` on every new cluster was weighed and not built. An operator who has no record would copy the id from the refusal.

**Test:** `test_a_new_cluster_takes_a_storage_that_was_put_back_only_if_told_to` in `tests/ops/test_encrypted.py`.

**Cost:** A restore from a copy that lags needs `--snapshot`.

**What remains:** If that machine is lost too, nothing outside the storage knows. `verify` does not ask, since a copy that lags is sound, so its test is still expected to fail.
