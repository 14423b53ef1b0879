# A node was forgotten with the files that could undo a recovery

**Found by:** a model-run test of an operator's work.

**How it showed:** After a wrong recovery, and with no `--prune`, the only node was replaced. It was called drained, and `nodes forget` took it. Without its disk, the undo gave up four of its own files.

**Cause:** The ledger did not know which nodes have a `left/`.

**Fix:** A node writes the key `left/NAME` before it joins, and deletes it after a prune. Until then `status` says to keep a draining node's disk, and `nodes forget` refuses it without `--disk-lost`.
The drain itself is still allowed, since a failing disk may need one.

The first try was a field of the node's own key. That key's revision is its incarnation, so a prune made every node join again at once.
The second wrote the key too late for a node that stays out because the recovery missed its writes, as a model-run test showed.
Another found that the prune then skipped that node, so it could not be forgotten. It now reports when it has passed on its blobs and revocations,
is pruned from then on, and deletes its key (`tests/recovery/test_returning.py`). It [then joins](prune-spares-a-missed-nodes-blobs.md).

**Test:** `test_a_node_is_not_forgotten_with_the_undo_of_a_recovery_until_that_is_pruned` in `tests/recovery/test_leftovers.py`.

**Cost:** Such a node is refused even if others have the same files.
