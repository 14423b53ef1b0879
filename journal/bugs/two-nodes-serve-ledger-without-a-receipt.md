# Two nodes of three went on without an upload or a revocation that the third had confirmed

**Found by:** a model-run test of the known losses.

**How it showed:** One node was down. The other two lost power just after a receipt, the ledger was put back, and the node that gave the receipt stayed away. The next version lacked the upload, on etcd and on SQLite. A site that a last node had revoked got a receipt in the same way.

**Cause:** Only the answering node's witness was saved before the answer.

**Fix:** [A second node's witness](../second-witness.md) is saved too.

**Test:** `tests/simulation/test_witnesses.py` cuts the power at the answer, for each kind of change.

**Cost:** That note has the costs, and what remains for larger clusters.
