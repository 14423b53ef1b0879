# A node that was cut off kept the wrong best version

**Found by:** a model-run test of the clients' record.

**How it showed:** The node that ranks lost its peers, and kept the ledger. After new scores, `export --version best` gave a version with a loss of 2.0, beside one with 0.5.

**Cause:** Other nodes ranked only once the ranking was two versions behind, which never happens at a programme's end.

**Fix:** Every node ranks, and ten times less often for each place in turn. A node also ranks again when another has changed the ranking. We did not store which scores a ranking covers, since each batch would then rewrite it.

**Test:** `test_any_node_ranks_the_scores_that_the_first_in_turn_has_not` in `tests/rounds/test_scores.py`.

**Cost:** By the pauses, three nodes together spend 14% more on ranking, and 64 about 45%.
