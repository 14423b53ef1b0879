# A damaged member kept two sound ones from electing

**Found by:** a model-run test of the fixes to the ledger. [The new start rules](../ledger-starts.md) had caused it.

**How it showed:** Three hosts were shut down in turn and booted. One member's database was damaged. It failed again and again,
and one sound member waited for it for good.

**Cause:** Only so many members start that those behind can form no majority. The damaged one had been given one of those places,
and nothing told the others that it could not use it.

**Fix:** A member tells the others that its etcd cannot run. It then stays stopped and counts as emptied, which is the one disk
fault allowed, if the others are a majority and have all that it knew as committed.

Still open: a member whose disk is full keeps its place in the same way, until room is made. To count it as emptied would lose a
write if another disk had been rolled back, and a full disk is allowed beside that. Having it give up its place, and its note,
only while its log is not the newest is left to try.

**Test:** `test_a_damaged_member_keeps_no_place_among_those_that_start` in `tests/deploy/test_member_rules.py`. 
`tests/ledger/test_waiting.py` shows it on real members, and has the full disk as an expected failure.
