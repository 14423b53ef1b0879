# A replaced host that had returned kept a ledger from starting

**Found by:** a model-run test of the fixes to the ledger. [The new start rules](../ledger-starts.md) had caused it.

**How it showed:** A host was replaced while it was cut off. After its return, two members rebooted, and neither started.

**Cause:** The old host's log still named three voters, and a rebooted member was taken to make a majority of those with it. That
member's log is the newer, so it would never give that vote.

**Fix:** Only logs that are no older than the newcomer's count as candidates.

**Test:** `test_a_replaced_member_that_has_returned_holds_nobody_back` in `tests/deploy/test_member_rules.py`.
