# The best version could expire before it was ranked

**Found by:** a model-run check of the clients' record, as a lead.

**How it showed:** The node whose turn it was to rank was cut off from the scores, and no other took over. After 32 versions the unranked ones would have expired.

**Cause:** Only the first live node ranked, and the wait for a ranking had a limit, to spare the disks.

**Fix:** No version expires unranked. Once two are, every node tries. A node whose reading another ranking has overtaken reads again. A file of scores that no node holds any more is passed over, or it would stop all expiry.

**Test:** `test_no_version_expires_before_it_has_been_ranked` and `test_any_node_ranks_the_scores_that_the_first_in_turn_has_not` in `tests/rounds/test_scores.py`, and `test_versions_are_ranked_and_expire_though_a_file_of_scores_is_lost` in `tests/ops/test_scores.py`.

**Cost:** Versions pile up while all the holders of a file of scores are down.
