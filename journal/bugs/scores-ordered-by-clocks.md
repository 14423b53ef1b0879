# An earlier score replaced a later one

**Found by:** model-run tests of admins, and of the clients' record.

**How it showed:** A score that waited at a paused node replaced its correction. A correction that went through a node with a slow clock never counted.

**Cause:** Scores were ordered by the earlier of the site's and the node's time.

**Fix:** They are ordered by their turn: the number of rows in the model's book of scores, on a current view. Unlike a revision, that survives a restore. Each restore also adds 2^32, since it may lack some rows. The Python client quotes it from `/latest`. For any other request the node reads it, and then checks that the caller is still there, so the turn lies within the request.

The site's clock alone was the other way. One score from a site's fast clock would then have outranked all its later ones.

**Test:** `test_the_last_score_counts_whatever_the_clocks_say` and `test_a_score_that_was_left_at_a_paused_node_replaces_no_later_one` in `tests/ops/test_scores.py`.

**Cost:** A score without `turn` waits for a write to the ledger, which callers share. It can still come late if its node never learns that the caller left. A score that a node of 0.7.0 files during an upgrade has no turn, and replaces none that has.
