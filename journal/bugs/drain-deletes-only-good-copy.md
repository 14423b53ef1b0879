# A drain deleted the only good copy

**Found by:** a model-run test that followed up the others' leads.

**How it showed.** A one-node cluster moved to a new host, where one bit had flipped. The old node deleted its good copy
at the drain, and no new site could pull.

**Cause.** A surplus copy was given up on the ledger's count alone. Nobody read the copies that stayed.

**Fix.** `store/care/shedding.py` has every holder that stays read its copy in full, and gives up its own only if all are
good. A damaged one is struck and repaired from the copy that was to go. A node is drained only once the ledger names it
for nothing, and so only after those reads.

**Test.** `tests/simulation/test_disks.py`: `test_a_node_is_drained_only_once_the_copies_that_stay_have_been_read`.

**Cost.** A drain reads each of the node's blobs three more times, on the other nodes, one blob after another. Other
surplus copies wait for an idle moment, unless the disk is short of room.
