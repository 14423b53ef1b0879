# A member that ran on through a second recovery keeps the others from starting

**Found by:** A model-run test of the members' supervisor, before its release.

**How it showed:** A ledger that had once been recovered was recovered from a snapshot while c was cut off and running. The link returned while a and b
rebooted. They waited with `a recovery has parted its ledger from that of c`, until c's member was restarted.

**Cause:** A ledger that [most of its voters have left](second-recovery.md) gives way only if none of its members runs, and a member stops only for a
rival that serves.

**Fix:** None. Letting a member give way while it runs would end the wait, and was rejected on reading. The members see the same if c holds the later
ledger and the disks of a and b were put back, and c would then give up the only log with the later writes. The operator knows which it is.

**Test:** `test_a_ledger_that_most_of_its_voters_have_left_holds_nobody_back_though_its_last_member_runs` in
`tests/deploy/test_changes_of_voters.py`, expected to fail.
