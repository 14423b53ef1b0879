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

## Three of five, with the new members silent

Two of the first three members lost their disks or went back to before a growth to five, the third had missed it, and both new members were down. The
three went on without all later writes. Their logs are those of a growth that has not begun, so that was left at first.

But a sole voter already waits in that state, and three now do: if any member that answers has five seats, the silent ones count as voters. Members tell each other
how many seats their settings list, so one current file is enough. `test_three_members_from_before_a_growth_wait_for_the_two_that_hold_its_writes` in
`tests/ledger/test_growth.py` shows it on real members.

**Cost:** If two of three voters reboot while the settings list five, they wait for the other two or for `--without`. That is so between the first two steps of a growth, and
while two members of five are given up and not replaced.

**No fix is possible** if all three have the old settings too. Compare a ledger of three that was switched off on Monday with one that grew on Tuesday while c was off, and
whose hosts a and b were then put back whole to Monday. With d and e down, every byte on a, b and c, and every packet that they get, is the same. The first must start. A test
of the rule shows it, and is expected to fail.
