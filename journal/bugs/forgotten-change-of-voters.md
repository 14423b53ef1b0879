# Two members from before a change of voters forked the ledger

**Found by:** A model-run test of the members' supervisor, before its release.

**How it showed:** Member c was down while the ledger grew from three to five, and b's disk was later put back to before that. Both
booted out of the leader's reach, resumed, and elected each other as two of three. Two different versions 2 were served, and one went
with its upload when the link returned. A replaced host that still ran did the same with a rolled-back member.

**Cause:** Beside a quorum any voter resumed, since the others hold what it forgot. But a member counts votes among the voters of its
own log, and a majority of those need not meet the quorum. Without a quorum the rules knew that, but left out replaced members that
did not answer.

**Fix:** Beside a quorum, a member that is not vouched for rejoins unless its log names the quorum's voters. The one exception has only
missed a growth, and hears from every other voter that it has not. Without a quorum, a removed voter that does not answer counts as
running and behind.

Resuming whenever most of the log's own voters are up to date was rejected. The member would still vote for a candidate from the
middle of a growth, whose voters are others again. Stopping a fork once it is seen comes too late, since it has then confirmed writes.

**Test:** `test_two_members_from_before_a_growth_do_not_both_run_their_old_logs` in `tests/ledger/test_growth.py`, and three tests of
the rule in `tests/deploy/test_member_rules.py`.

**Cost:** A member whose machine was off during a change of voters rejoins, which takes about 2 s and the current `ledger.toml`.
If it is needed for a quorum while the removed member is silent, it waits for `--without`.

**Limit:** If two of the first three members lose their disks or go back to before a growth to five, the third missed it, and both new
members are silent, nothing tells that from a growth that has not begun. A test of the rule shows it, and is expected to fail.
