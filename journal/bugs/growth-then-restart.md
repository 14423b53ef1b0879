# Two of three voters counted themselves as two of five

**Found by:** a model-run test of the ledger and the operator's tools.

**How it showed:** The settings for five members had been copied out. One host was lost and another restarted, and the two said
for good that most members had lost their data.

**Cause:** Majorities were counted among the seats in `ledger.toml`.

**Fix:** They are counted among the voters of the newest log.

**Test:** `test_a_majority_is_of_the_voters_and_not_of_the_seats` in `tests/deploy/test_member_rules.py`.

**Cost:** None.
