# A restart during another member's rejoin stopped the ledger for 30 s

**Found by:** a model-run test of the core under load.

**How it showed:** No write went through for 33 s, with every process up.

**Cause:** A running learner was counted as a voter, so the restarted member waited for an election that needed it.

**Fix:** Only the voters of the newest log are counted. The next write now comes after 3 s.

**Test:** `test_a_running_learner_is_not_taken_for_a_voter` in `tests/deploy/test_member_rules.py`.

**Cost:** None.
