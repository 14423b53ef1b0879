# An unanswered score replaced its correction by its clock

**Found by:** a model-run test of the clients' record.

**How it showed:** A `Site.report` was held up on its way. The site sent a correction with curl, under the same turn, to a node with a slow clock. The first then arrived and counted.

**Cause:** A score with `measured_at` was not checked against others of its turn. So the site's time was compared with a node's.

**Fix:** Every score is checked, and of two with one turn the first to land stays. `Site.report` takes a new turn if it gets `stale`, which a caller that has left cannot do. To spare a crowd the reading, a node first looks for the site in the rows since that turn.

**Test:** `test_nor_does_its_senders_clock_let_a_late_one_replace_it_but_a_caller_that_waits_does` in `tests/ops/test_scores.py`.

**Cost:** A score that races another of its site is sent twice. Two that land at different nodes within their lag were [still ordered by clocks](racing-scores-ordered-by-clocks.md).
