Superseded by [one lasting record for each site](../site-identity.md). A restore now seeks ended tokens in the log only for a snapshot from before 0.8.0.

# An erased site came back with its model on a rebuilt cluster

**Found by:** a model-run test of the operator's tools.

**How it showed:** On a cluster that was rebuilt from a backup, a site was erased while its model was deleted. After `restore --model`, its token worked and its upload was merged.

**Cause:** [The erasure's marks](erased-while-deleted.md) go by a count of deletions, which only the snapshot's own ledger shares. A model that was never restored there has no marks at all.

**Fix:** A restore also compares the snapshot's log with the cluster's and with the backup's newest. If the last line that names a site has lost that name there, its token ends and its upload is set aside. A mark by the two names alone would also have hit a later site of that name.

**Test:** `test_so_does_one_that_is_erased_on_a_rebuilt_cluster_without_its_model` in `tests/ops/test_going_back.py`.

**Cost:** A restore reads each of those logs once more.
