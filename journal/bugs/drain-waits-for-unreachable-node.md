# A drain waited for a hung disk, and waits for a node that cannot be reached

**Found by:** a model-run test of the fixes to the store.

**How it showed.** With three sound nodes up, a node stayed "draining" for as long as its own disk hung. So it did while
another node kept its lease but could not be reached on its port, and then `status` gave no reason.

**Cause.** One loop gives up a copy in the ledger and removes the file, so the first removal that hung stopped all. And a copy
is given up only after each that stays has been read, while the repair counts the silent node's copy and makes no other.

**Fix.** The loop waits 15 s for a removal. While that one hangs it goes on giving up copies, and comes back for the files later.

**Still open:** the node that cannot be reached. Stop it, or mend its network, and the drain ends. Going by the two copies that
can be read would end the drain with fewer proven copies than it promises. A fix has to make another copy in the silent one's
place, and keep it from being shed as a fourth. That was not tried.

**Test.** `tests/simulation/test_held_up.py`: `test_a_node_whose_disk_hangs_is_drained_and_removes_its_files_later`, and as an
expected failure `test_a_drain_ends_beside_a_node_that_only_the_ledger_can_reach`.

**Cost.** While a removal hangs, the copies that stay are read again every 10 s for each file that waits.
