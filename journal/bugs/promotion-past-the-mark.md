# A member that was put back to a promotion forked the ledger

**Found by:** A model-run test of the members' supervisor, before its release.

**How it showed:** The ledger grew from three voters to four while b was cut off. c's disk was put back to just after d's promotion, and so to before
an upload that a, c and d had acknowledged. As c started, the network parted b and c from the others. The two elected a leader and committed other
entries in the upload's place. Nothing was written after that, and no member said why.

**Cause:** The start rules counted b and c as two of four. The promotion lay past c's commit mark, so its etcd counted them as two of three.

**Fix:** None yet.

**Test:** `test_a_member_that_is_put_back_to_a_promotion_elects_nobody_among_the_earlier_voters` in `tests/deploy/test_changes_of_voters.py`.
