# One kill during the hand-over of a ledger's only member stopped it for good

**Found by:** A model-run test of the members' supervisor, before its release.

**How it showed:** The only member, a, was replaced by d. One of them was killed after a's removal was logged, and before d had
marked it as committed. Then a waited as no voter, and d's etcd waited for a's vote.

**Cause:** The rules took a change of voters to hold once it is in a log. For etcd it holds once it is committed.

**Fix:** A log now also tells whose removal lies past its commit mark, and that member starts as a voter would. That is not enough if
a has applied the removal, since its etcd then refuses to run. So a member that is the last of two voters moves its own commit mark
to the end of its log, and restarts its etcd for that if it has no leader. Every majority of two included it, so no entry that it holds
can be undone.

**Test:** `test_the_only_member_may_die_while_its_removal_is_not_committed` in `tests/ledger/test_waiting.py`, and
`test_a_voter_starts_while_etcd_needs_it_to_commit_its_own_removal` in `tests/deploy/test_member_rules.py`.

**Cost:** None.

**Limit:** With four voters and one of them down, a leaver that dies just after it has committed its removal leaves the other two
waiting for the one that is down. This comes from reading, and was not provoked.
