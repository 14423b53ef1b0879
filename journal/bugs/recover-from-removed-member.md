# The advised recovery from a replaced member could not work

**Found by:** A model-run test of the members' supervisor, before its release.

**How it showed:** The only member, a, was replaced by d, whose disk then died. Both advised `--recover` on a. That ended with etcd's
`panic: removed all voters`, and changed nothing.

**Cause:** The recovery [made the member a voter](recover-from-learner.md) under its own id, but etcd refuses to add an id that the log has removed.

**Fix:** The copy of the log gets a new member id, and that is made a voter. The id is at the head of every log file, and each checksum covers all before
it. The new id differs by a multiple of the checksum's polynomial, so nothing else has to be written anew.

**Test:** `test_a_removed_member_that_is_to_go_on_alone_votes_under_a_new_id_and_its_checksums_hold` in `tests/deploy/test_changes_of_voters.py`, and
`test_a_ledger_is_recovered_from_a_member_that_has_been_replaced` in `tests/ledger/test_removals.py`.

**Cost:** None. The replaced member lacks every write since the hand-over, which the nodes notice as after any recovery.
