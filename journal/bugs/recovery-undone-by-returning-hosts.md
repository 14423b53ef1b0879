# A recovered ledger gave way to the one that it had replaced

**Found by:** a model-run test of the fixes to the ledger. [The new start rules](../ledger-starts.md) had caused it.

**How it showed:** Two hosts of three were dead, and the third was recovered and later rebooted. When the two returned they
elected in the old ledger, and the third set its own aside and joined them.

**Cause:** That a ledger had been recovered was noted only in memory. After a reboot its sole voter looked like a founder from
before a growth.

**Fix:** A recovery leaves the id of the ledger that it replaces beside its data. Logs and quorums of such a ledger count as none
for every member that hears of it. At first only a member without a leader asked, so old members that had elected one went on
beside the recovered ledger for good. A model-run review found that, and now every running member asks.

**Test:** `test_a_recovered_ledger_does_not_give_way_to_one_that_has_only_elected_since` in `tests/deploy/test_member_branches.py`, and
`test_old_members_that_have_elected_a_leader_give_way_to_the_recovered_ledger` in `tests/ledger/test_waiting.py`. The finder's
script waited for the earlier wording of the advice to run `--without`; it was rerun with only that text changed.

**Cost:** Hosts of the old ledger that cannot reach the recovered member still elect among themselves. Nodes that have seen the
new ledger refuse theirs. If they have taken facts when they reach it, [neither gives way](../ledger-branches.md).
