# A prune left the uploads on a node that the recovery had missed

**Found by:** a model-run test of the fixes to recovery.

**How it showed:** `recover --prune` succeeded, and that node's `blobs/` still had uploads that the ledger had given up or erased. If it restarted before it was forgotten, it made `left/` again.

**Cause:** The prune deleted only `left/`. The node stayed out of the cluster, so it never swept, and nothing recorded that its history had been given up.

**Fix:** A prune is the operator's word for that loss. The node deletes every blob that the ledger does not name, saves a witness of the new ledger, and deletes `left/`, all before it answers. It then joins like any other.

**Test:** `test_a_node_that_a_recovery_missed_keeps_nothing_of_that_after_a_prune` in `tests/recovery/test_returning.py`.
