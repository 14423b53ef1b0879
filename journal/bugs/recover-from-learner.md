# A member that had the whole log and no vote could not be recovered

**Found by:** A model-run test of the members' supervisor, before its release.

**How it showed:** The founder's disk died in a growth from one member to three, just before b was promoted. The members advised
`--recover` on b, which ended with etcd's `panic: removed all voters`.

**Cause:** A forced start removes the other members, and leaves a learner a learner.

**Fix:** The recovery makes the member a voter in the copy of its log, [under a new id](recover-from-removed-member.md).

**Test:** `test_a_ledger_is_recovered_from_a_member_that_has_its_log_and_no_vote_yet` in `tests/ledger/test_growth.py`.

**Cost:** None.
