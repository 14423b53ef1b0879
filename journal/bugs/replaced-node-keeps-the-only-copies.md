# Moving a cluster of one host by the manual left blobs on the old disk

**Found by:** A model-run test of the operator's tools.

**How it showed:** The only host was replaced while it ran. Of 103 blobs, 28 were never copied, the newest version among them, and the manual's steps then gave the old host up.

**Cause:** The old node knew only the old member. It lost the ledger when that was removed, 2 s later, and counted as down. No step waited for its copies.

**Fix:** `cluster add --replaces` gives such a node a file with both members, and lists it among those to restart. The order does not matter, since the node only waits until then.
The command and the manual now say to drain an old node that runs. On real processes all 103 blobs then moved.

`nodes forget` still accepts a node that is down and has the only copy of a blob. It deletes nothing, and is needed when that disk is lost.

**Test:** `test_a_replaced_node_beside_the_only_member_is_given_both_members_and_told_to_drain` in `tests/deploy/test_bundle.py`.

**Cost:** One more restart, and the drain.
