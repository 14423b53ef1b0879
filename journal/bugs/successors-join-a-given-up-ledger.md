# New members gave their ledger up for that of the hosts which they had replaced

**Found by:** A model-run test of the operator's tools.

**How it showed:** All three hosts were cut off and replaced, a ledger was founded with `--without`, and a backup was restored. The old hosts became reachable again. Each new member
that restarted then set its log aside and joined the old ledger, and no node served.

**Cause:** A member asks replaced seats too, as a hand-over needs, and took the first quorum that answered. Only a quorum of one voter could be denied by another log.

**Fix:** A quorum whose voters are mostly replaced does not count for a member that votes in another ledger. It counts for nobody who hears of such a member,
so one that has lost its disk does not join it either, unless a current member answers with the id of one of its voters, and those that vote elsewhere are no majority.

At first, a voter at an address that was not replaced counted as such a current member. A model-run test installed one lost host afresh at its own address, and an emptied member then joined the old ledger
in 5 of 5 runs.

A model-run test also found the same mistake in a learner, which kept the first quorum that answered and waited for ever to reach its revision. It now counts
only a quorum with its own ledger's id.

**Test:** `test_members_that_were_founded_anew_do_not_join_the_replaced_ones_when_those_return` in `tests/ledger/test_returns.py`, and a test of the rule in `tests/deploy/test_member_rules.py`. The learner's test follows the first.

**Cost:** If most new members reboot while the old ones answer, they wait, and name the old ones. If most hosts are replaced at once, no current voter answers, and a new one has a voter's log of an earlier ledger, its data folder must be moved away.
