# An upload through a drained node was stored only on drained nodes

**Found by:** a model-run test of the store.

**How it showed.** Nodes were retired as the manual says. A site pushed through one that was already drained, and the
upload's copies went away with the forgotten nodes.

**Cause.** A draining node counted its own copy, the writer ranked by zone before it looked at draining, and the
ledger's rule counted any holder. With one founding node the quorum falls to 1 at the drain.

**Fix.** `register` leaves draining holders out and is guarded against a drain that begins meanwhile. A draining node
still takes an upload, and copies it to a whole quorum of the others. So a node that is shown as drained stays so.
`forget` is unchanged: it removes no file, and must work for a disk that is gone.

**Test.** `tests/simulation/test_disks.py`: `test_an_upload_through_a_drained_node_has_its_quorum_on_nodes_that_stay`;
`tests/rounds/test_placement.py`: `test_no_new_blob_names_a_node_that_is_draining`.

**Cost.** A draining node no longer helps to make a storage quorum. An upload that meets the very start of a drain may
get a retryable error.
