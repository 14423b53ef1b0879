# After a cut `recover`, empty nodes served as a new cluster

**Found by:** a model-run test of the ledger's members and of recovery.

**How it showed:** The command was cut between founding the members and its first write. Two nodes with empty disks became ready, and
refused valid tokens for good.

**Cause:** A node took any empty ledger for a new cluster's.

**Fix:** The charter records that a recovery founded the ledger, and a node asks the supervisors before it founds a cluster. An empty node
that the command has reached also knows from its own witness, which covers supervisors that are silent or not yet upgraded.

**Test:** `test_two_hosts_of_three_come_back_with_empty_disks[killed late]` in `tests/recovery/test_several_hosts.py`, which used to expect
the wrong answer.

**Cost:** None.
