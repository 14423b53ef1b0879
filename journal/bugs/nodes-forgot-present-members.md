# Nodes with their changed folders lost the members that had yet to be replaced

**Found by** a model-run test of the ledger's hosts and their replacement.

**How it showed.** Two successors were ordered and not running, and the nodes restarted with their new settings. When the third member failed, rounds stopped beside a quorum.

**Cause.** `node.toml` has only the future seats, and a node followed a supervisor's list only after a first move.

**Fix.** A node asks at each start, follows the list at any edition, and notes all the members in its data folder. It drops a noted one that a voting member does not know.

**Test.** `test_nodes_keep_the_members_whose_successors_have_yet_to_run` in `tests/recovery/test_several_hosts.py`.
