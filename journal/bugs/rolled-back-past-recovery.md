# A log from before a recovery was ranked as the newest

**Found by:** a model-run test of the ledger and the operator's tools.

**How it showed:** A member was rolled back to before a recovery, and all restarted. It ran in the old ledger for good, so the new
one had no member to spare.

**Cause:** Positions of different ledgers were compared.

**Fix:** Logs are grouped by the ledger's id, which etcd writes into them. The old one has no majority, so it waits and then
rejoins.

**Test:** `test_a_longer_log_from_before_a_recovery_neither_starts_nor_holds_the_others_back` in
`tests/deploy/test_member_rules.py`.

**Cost:** None.
