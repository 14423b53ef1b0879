# A site's old word stopped the cluster once its signer was gone

**Found by:** a model-run test of [hearing other nodes' witnesses](../hearing-witnesses.md), which caused it.

**How it showed:** All hosts were put back on purpose, and rounds went on. Later one node was retired, or was only down. One pull by a site that had been offline then stopped every node.

**Cause:** Only the signer itself could say that it had taken its word back.

**Fix:** A node's entry in the ledger has the time of its joining, and its word repeats that time. A later one in the ledger shows that it has accepted this history since. Both are by its own clock. The word of a node that is no member does not count.
We first thought of remembering the signer's answers, but a restart would forget them.

**Cost:** A client's word no longer warns of a rollback that also lost its signer's first joining, or a restart at which the signer's clock went back. The signer itself still warns of both.

**Test:** `test_nor_once_that_node_is_down_or_forgotten` in `tests/recovery/test_returning.py`.
