# A second recovery from a snapshot was refused, or left a rival for good

**Found by:** A model-run test of the members' supervisor, before its release.

**How it showed:** A ledger that had once been recovered was recovered from a snapshot while c was off. When c returned it never
rejoined, and after a power cut it kept the other two from starting. If the first recovery had been from a snapshot too, and c
booted early, `--recover` said that the restored folder held no ledger.

**Cause:** Both ledgers had marks and neither named the other, so neither counted as the later. And every snapshot that is restored on
one host gets the same id, which the first recovery had marked as replaced.

**Fix:** Such a ledger gives way [once most of its own voters have left it](../ledger-branches.md). `--recover` looks at the member's
log itself, whatever the others' marks say of it.

A member that had been cut off, and ran on, still kept the others from starting after their reboot. They cannot overrule it, since it may have a leader among members that
they do not know. So it stops its own etcd if it has no leader and would give way once stopped. That reaches no state that a restart of its service did not.

**Test:** `test_a_second_recovery_from_a_snapshot_takes_in_a_member_that_kept_the_first` and the test after it, in `tests/ledger/test_branches.py`, and three
tests of the rule in `tests/deploy/test_member_branches.py`.

**Cost:** If most members' disks are put back past a second recovery from a snapshot, the last member joins them, and keeps its log in
`set-aside/`. The nodes refuse that ledger.
