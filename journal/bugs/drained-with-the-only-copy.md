# A node was called drained while it had the only files

**Found by:** a model-run test of the fixes to the store.

**How it showed:** A cluster of one node moved to a new host, and the old disk gave read errors for 15 s. `status` said drained
with none of 12 blobs moved, and the operator retired the disk.

**Cause:** Drained meant that the ledger listed nothing on the node, and a copy that cannot be read for 5 s is no longer listed.

**Fix:** No node is drained while any blob has no holder, and `status` says so. The ledger does not know whose files are set
aside, so this holds up every drain.

**Test:** `test_a_node_is_not_drained_by_failing_to_read_the_last_copy` in `tests/rounds/test_placement.py`.

**Cost:** After a real loss, a drain does not end until the lost blob has expired, or
[is dropped](dropped-upload-holds-up-drains.md). A stopped node can still be forgotten.
