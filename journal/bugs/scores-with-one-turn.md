# A withdrawn score replaced its correction after all

Superseded by [a correction needs a turn](../a-correction-needs-a-turn.md), for scores that have none.

**Found by:** a model-run test of the clients' record.

**How it showed:** In two ways. A frozen machine never saw curl hang up, and so took the old score for a fresh one. And two scores that quoted the same `turn` were ordered by when a node handled them.

**Cause:** An open connection does not show that the caller still waits. The turn grows only when a score lands, so it does not order two that are under way at once.

**Fix:** A node notes its own turn as a request arrives, before it catches up. It takes no score that would change one of that turn or later, or of the turn that the request quotes. That alone failed 6 runs of 8, since the ledger's threads catch up before the request is read. So a node that has had no word from the ledger for 5 s notes turn 0. Only the sender knows which came later, so it is told to send again.

A model-run test of the fix found that the check came before the 2 s in which a node gathers scores, so a fast clock still decided. A score without `measured_at` now lands only if the site has filed no other since the check. We first wrote each such score alone. With 10,000 sites that rewrote the volumes faster than a backup could copy them, so the batch now leaves out the overtaken ones. A guard on all of a version's rows then made a third of 99 sites lose their race, as the next test found. So the check rests on the node's view. Two scores that landed within its lag were [still ordered by clocks](racing-scores-ordered-by-clocks.md).

The sound rule is to demand `turn` for every correction. That would break the plain curl command of the manual. Probing the connection with an interim answer does not work with HTTP/1.0, which nginx speaks by default.

**Test:** `test_of_two_scores_with_one_turn_the_acknowledged_one_counts` and `test_a_node_that_was_away_takes_no_score_over_one_that_it_missed` in `tests/ops/test_scores.py`.

**Cost:** A correction at a lagging node is sent twice. A score with no `turn` cannot be told from a new one if a proxy holds it back and hides the hang-up. The manual says to send `turn` there.
