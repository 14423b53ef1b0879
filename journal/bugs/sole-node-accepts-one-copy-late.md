# A paused sole node accepted an upload with one copy after others had joined

**Found by:** a model-run test of the core, by reading.

**How it showed:** The only node was stopped just before it committed an upload. Two nodes joined and were ready. It went on and gave a receipt, though no other disk had the upload,
so its loss before the repair would have lost an accepted upload in a cluster of three.

**Cause:** The quorum follows the number of nodes. The write was guarded against a drain, and not against a node that joins or whose drain is called off.

**Fix:** While the quorum is one, a write that names holders is guarded against both. It then fails as `no_quorum`, and its repeat makes the second copy. A larger quorum cannot grow.

**Test:** `test_one_copy_is_not_accepted_once_the_cluster_needs_two` in `tests/rounds/test_placement.py`.

**Cost:** One more guard in a cluster of one node, and one for each node that it is draining.
