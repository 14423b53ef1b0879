# A draining node counts towards an approval's quorum

**Found by:** a model-run test of the core under load.

**How it showed:** With one of four nodes draining and two dead, `/ready` was 200 and a held version was approved, while `status`
said that there was no storage quorum.

**Cause:** These count the live nodes, and `status` those that serve.

**Fix:** One rule, `placement.lack_of_quorum` over the nodes that are `serving`, for an approval, `/ready`, what waiting sites are told, and
the check before a write. A node whose disk has failed was counted in the same places. An approval asks only serving nodes, or a draining one that
answered first would use up its quorum, and its write is guarded against a drain that it did not see.

**Test:** `test_a_draining_node_is_no_part_of_an_approvals_quorum` and the two after it in `tests/rounds/test_holding.py`.

**Cost:** While too few nodes can store, the sound ones fail `/ready` too, as they do when the others are dead. A balancer then sends them no pulls.
