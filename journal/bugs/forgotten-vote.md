# A rolled-back member could vote twice in one term

**Found by:** a model's reading of the journal, which had it as open for five members.

**How it showed:** It was never seen, and was not provoked on real processes.

**Cause:** Members compared their logs and not their terms. So one that had forgotten its vote could start beside a paused candidate that held that vote.
[The reasoning](../ledger-starts.md#three-open-questions-of-the-earlier-entries) shows that this cannot arise beside a quorum, and that without one it could with three members too.

**Fix:** Members tell their terms, and those behind a running member's term are kept short of a majority.

**Test:** `test_a_member_does_not_vote_again_in_a_term_that_a_running_candidate_may_have_its_vote_for` in `tests/deploy/test_member_rules.py`.
