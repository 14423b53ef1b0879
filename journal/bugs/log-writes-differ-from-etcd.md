# The members' code differed from etcd on two points of its log

**Found by:** A model-run reading of the members' supervisor.

**How it showed:** After a supervisor had moved a commit mark, the log file was 23,640 bytes long in place of 64,000,000, so a full disk could cut a record. And a promotion that etcd
had rejected, since the learner was removed just before, counted as a voter. Each reboot was then a rejoin.

**Cause:** Torn records were dropped by cutting the file. And changes of voters were replayed in order, though etcd never takes back an id that it has removed.

**Fix:** Torn records are overwritten with zeros. A removed id is never a voter.

**Test:** `test_the_log_reader_agrees_with_etcd_on_a_promotion_that_follows_the_members_removal` and the first test in `tests/ledger/test_removals.py`, and one of each rule in
`tests/deploy/test_changes_of_voters.py`.

**Cost:** None.

**Limit:** If one of etcd's snapshots falls between the removal and the rejected promotion, that still counts until the next snapshot.
