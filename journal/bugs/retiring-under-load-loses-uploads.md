# Retiring nodes under load lost acknowledged uploads

**Found by:** a model-run test of the store.

**How it showed.** With three sites at work, and a stop at a random moment after `status` said drained, an acknowledged
upload lost its last copy within 2 to 11 moves.

**Cause.** As in [drained nodes take all copies](drained-nodes-take-all-copies.md). Results and manifests were placed in
the same way.

**Fix.** The same. A draining node also writes no result or manifest to its own disk.

**Test.** `tests/simulation/test_disks.py`: `test_an_upload_through_a_drained_node_has_its_quorum_on_nodes_that_stay`.

**Cost.** None beyond that fix.
