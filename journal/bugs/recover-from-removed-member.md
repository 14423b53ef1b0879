# The advised recovery from a replaced member cannot work

**Found by:** A model-run test of the members' supervisor, before its release.

**How it showed:** The only member, a, was replaced by d, whose disk then died. Both advised `--recover` on a. That ended with etcd's
`panic: removed all voters`, and changed nothing.

**Cause:** The recovery [appends the member's own promotion](recover-from-learner.md), but etcd refuses to add an id that the log has removed.

**Fix:** None, and none was run. The copy needs a new member id. That id is in the first record of every log file, and each checksum covers all
before it, so the whole log must be written anew. Until then, recover from a snapshot. The replaced member lacks every write since the hand-over anyway.

**Test:** `test_a_recovery_from_a_removed_member_is_not_advised` in `tests/deploy/test_changes_of_voters.py`, expected to fail.
