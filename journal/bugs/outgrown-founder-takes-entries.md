# A founder from before a growth took the others' entries

**Found by:** CI, where a test of that case failed now and then on etcd 3.5.

**How it showed:** The founder of a ledger that grew before 0.7.0 was rolled back to when it was alone, and ran. When the other two started, its etcd panicked on an entry about a member
that it did not know. It then rejoined, and nothing was lost.

**Cause:** The product, and not the test. Such a ledger kept its id, so etcd lets the old data talk to the new. Alone, the founder had used a term again for entries of its own.
Raft takes equal terms and indexes for equal logs, so it put the leader's later entries on top of those. Its supervisor stopped it only after a greeting and a poll, up to 2 s, and an election takes 1 to 2 s.

Until it stopped, it confirmed the leader's writes and could answer its node from the mixed state. By reading, it could not elect anybody, since a leader in touch with its own quorum ignores requests for votes.
The start rules also compared its log with the others', as if both were of one history.

**Fix:** A member without a quorum does not start while another answers with the same ledger on fewer seats. Its greeting ends that.
To stop the old etcd sooner would only have narrowed the race.

A current member that is already running when a partition heals can still reach the old etcd before the greeting does. That is the case which the promises' assumption on changed seats leaves out.

**Test:** `test_no_member_starts_beside_one_that_runs_the_ledger_as_it_was_before_it_grew` in `tests/deploy/test_member_rules.py`.
The test that failed, in `tests/ledger/test_older_data.py`, now also asserts that etcd never stopped by itself.

**Cost:** Up to 2 s at that one start.
