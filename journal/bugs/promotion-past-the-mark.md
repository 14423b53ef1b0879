# A member that was put back to a promotion forked the ledger

**Found by:** A model-run test of the members' supervisor, before its release.

**How it showed:** The ledger grew from three voters to four while b was cut off. c's disk was put back to just after d's promotion, and so to before
an upload that a, c and d had acknowledged. As c started, the network parted b and c from the others. The two elected a leader and committed other
entries in the upload's place. Nothing was written after that, and no member said why.

**Cause:** The start rules counted b and c as two of four. The promotion lay past c's commit mark, so its etcd counted them as two of three.

**Fix:** A log now tells whose promotion lies past its commit mark. Members that are behind must be no majority without that voter either.
Beside a quorum nothing changes: the earlier voters that are outside it are too few to elect anyone.

**Test:** `test_a_member_that_is_put_back_to_a_promotion_elects_nobody_among_the_earlier_voters` in `tests/deploy/test_changes_of_voters.py`.

**Cost:** After a power cut just after a promotion from three voters to four, two of the first three may both be behind. One of them then waits, so the
quorum needs the new member.
