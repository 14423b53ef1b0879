# A drain waited for a hung disk, and for a node that cannot be reached

**Found by:** a model-run test of the fixes to the store.

**How it showed.** With three sound nodes up, a node stayed "draining" for as long as its own disk hung. So it did while
another node kept its lease but could not be reached on its port, and then `status` gave no reason.

**Cause.** One loop gives up a copy in the ledger and removes the file, so the first removal that hung stopped all. And a copy
is given up only after each that stays has been read, while the repair counts the silent node's copy and makes no other.

**Fix.** The loop waits 15 s for a removal. While that one hangs it goes on giving up copies, and comes back for the files later.

A draining node also asks its peers every 10 s, and tells the ledger which have been silent twice. For the blobs that it holds, their copies then do
not count and they take no new one. So the repair makes another, and the drain ends on three copies that were read. The fourth stays until its holder
answers again. If under three other nodes are left, as when the draining node is itself cut off, nothing is copied and `status` names the silent ones.
Going by the two copies that can be read would have ended the drain with fewer proven copies than it promises.

**Test.** `tests/simulation/test_held_up.py`: `test_a_node_whose_disk_hangs_is_drained_and_removes_its_files_later`,
`test_a_drain_ends_beside_a_node_that_only_the_ledger_can_reach` and `test_a_drain_that_needs_the_node_which_it_cannot_reach_names_it`.

**Cost.** While a removal hangs, the copies that stay are read again every 10 s for each file that waits.
