# Moving a cluster's only host locked everyone out

**Found by:** a model-run test of the ledger's members and of recovery.

**How it showed:** With no fault at all, `recover` locked the sites and revoked the named admins, and did not mention the admins.

**Cause:** The new node counted among those that might know of more, and one node of two is no majority.

**Fix:** Beside a quorum of members, a node that has seen no ledger and that the ledger does not list is left out of the count. The command
says when it has revoked admins.

**Test:** `test_a_node_that_has_yet_to_join_casts_no_doubt_as_an_emptied_one_does` in `tests/recovery/test_choosing.py`.

**Cost:** None.
