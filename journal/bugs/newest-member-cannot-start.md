# A damaged member kept two sound ones from electing

**Found by:** a model-run test of the fixes to the ledger. [The new start rules](../ledger-starts.md) had caused it.

**How it showed:** Three hosts were shut down in turn and booted. One member's database was damaged. It failed again and again,
and one sound member waited for it for good.

**Cause:** Only so many members start that those behind can form no majority. The damaged one had been given one of those places,
and nothing told the others that it could not use it.

**Fix:** A member tells the others that its etcd cannot run. It then stays stopped and counts as emptied, which is the one disk
fault allowed, if the others are a majority and have all that it knew as committed.

A member whose disk is full kept its place in the same way. To count it as emptied would lose a write if another disk had been rolled
back, and a full disk is allowed beside that. So it stands back: it gives up its note, and comes last in the order of starting until the rules
let it run again. Its log still counts. Coming last only while the disk is full would not do, since it and its stand-in could then both start.

That passed the test, and failed on a real full disk. There the supervisor could not write etcd's pid file, and exited before it had learnt
anything. It now counts that as a failed start.

**Test:** `test_a_damaged_member_keeps_no_place_among_those_that_start` and the test of a full disk after it, in
`tests/deploy/test_member_rules.py`. `tests/ledger/test_waiting.py` shows both on real members.

**Cost:** If the full member's log alone is the newest, the others wait until its etcd can run. No start rule can do better. Either its last entries were never committed, or
another member confirmed them and was rolled back. Commit marks lag, so all three logs are the same in both cases, and in the second the others' election loses a write.

On a real full disk that wait ended by itself, three times of three: etcd has reserved its log, and ran long enough to be elected and hand its entries on. On a read-only disk
it lasted. There `status` names the member and `--without`, and both that and mending the disk ended the wait.
