# On a large ledger, a new member never got its vote

**Found by:** a model-run test of the ledger's seats.

**How it showed:** With a million keys and no fault, a successor was still joining after five minutes. So was a member that returned on an empty disk.

**Cause:** It compared the members' copies one after another, at one revision, in small pages of one range. That outlasted the ledger's history. A voter whose own read failed also began again at once, and for ever.

**Fix:** It uses [the nodes' reader](../reading-the-ledger.md), on all members in step. A comparison that fails waits as one that settles nothing does.

**Test:** `test_so_does_a_comparison_of_the_members` in `tests/ledger/test_long_reads.py`.
