# Returning hosts undo a recovery from a snapshot

**Found by:** A model-run test of the changes to the ledger's recovery, before their release.

**How it showed:** Members b and c were dead, so their folders could not be moved away. Member a was recovered from a snapshot,
and published two versions. It rebooted as b and c returned, set the recovered ledger aside and joined theirs. The nodes refused
that. 0.5.0 does the same.

**Cause:** The recovery's mark names the id that `etcdctl snapshot restore` made up, and not the old ledger's.

**Fix:** The id is not needed. A ledger that has any mark gives way only to one that it is [known to add nothing to](../ledger-branches.md).
Keeping the id under a key was the first idea, and was dropped: no snapshot made so far has the key, and the old members would
wait all the same, since they hold the writes that came after the snapshot.

**Test:** `test_old_members_that_return_do_not_undo_a_recovery_from_a_snapshot` in `tests/ledger/test_branches.py`. It replaces an expected
failure that only looked for the id in the mark.

**Cost:** If the recovered member restarts beside the old ones, all wait until an operator has moved one side's data away.
