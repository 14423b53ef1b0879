# Moving a cluster of one host by the manual left blobs on the old disk

**Found by:** A model-run test of the operator's tools.

**How it showed:** The only host was replaced while it ran. Of 103 blobs, 28 were never copied, the newest version among them, and the manual's steps then gave the old host up.

**Cause:** The old node knew only the old member. It lost the ledger when that was removed, 2 s later, and counted as down. No step waited for its copies.

**Fix:** `cluster add --replaces` gives such a node a file with both members, and lists it among those to restart. The order does not matter, since the node only waits until then.
The command and the manual now say to drain an old node that runs. On real processes all 103 blobs then moved.

A model-run test of this fix found three gaps in it:

| Gap | Now |
|---|---|
| No step stopped the old node, so its service brought it back after `nodes forget`, and rounds then needed it. | The command and the manual say to stop and disable it first. The shipped unit does not restart a forgotten node. |
| Under a reused name, the advised drain emptied the new host. | The command says to stop the old node first, and to copy an only node's data folder. |
| After a second `--replaces` that corrected a wrong address, the old node's file named the wrong member. | Every earlier sole member's `node.toml` gets the new one. The command mentions that, and does not list those folders, since starting a node that was forgotten would add it again. |

`nodes forget` still accepts a node that is down and has the only copy of a blob. It deletes nothing, and is needed when that disk is lost.

**Test:** `test_a_replaced_node_beside_the_only_member_is_given_both_members_and_told_to_drain` and the two tests after it, in `tests/deploy/test_bundle.py`.

**Cost:** One more restart, and the drain.
