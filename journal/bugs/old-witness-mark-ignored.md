# A witness of 0.6.0 missed a rollback that 0.6.0 itself would have seen

**Found by:** the author of 0.7.0's migration, who left a test that was expected to fail. A model that read 0.6.0's source found the cause.

**How it showed:** A node saw an upload under 0.6.0 and stopped. The ledger was rolled back, and published that round without the upload. The node was upgraded, and joined without a word.

**Cause:** We believed that such a witness holds too little. But 0.6.0 also stored a *mark*, the revision of the node's last write to its own key, and the site and revision of the last upload. The migration did not read them.

**Fix:** It reads them. A ledger that lacks the mark must show the very version and entry that the node saw. For a witness without a mark, the upload must be among its round's files while the ledger keeps those.

**Still open:** A witness of 0.5.0 or earlier, once those files have expired. [The journal](../unseen-rollbacks.md) says why.

**Test:** `tests/upgrade/test_recovering.py` does it with 0.6.0 itself. `test_an_old_witness_notices_a_rollback_that_the_ledger_has_moved_past` in `tests/rounds/test_migration.py` also checks that a sound ledger is taken.

**Cost:** None.
