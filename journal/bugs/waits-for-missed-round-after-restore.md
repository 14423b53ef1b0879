# A site waited for a round that it had missed, even after a restore

**Found by:** A model-run test of the changes to training.

**How it showed:** A Learner missed round 2, which was held. The cluster was restored to version 0. The site went on waiting for
version 2, and round 1 waited for the site.

**Cause:** The round that a site had left out was remembered as a number, for as long as no later one came.

**Fix:** It is remembered only while that very round stays open. Once it has been seen closed, or the cluster is at another, only
the cluster's state counts.

**Test:** `tests/train/test_learner.py::test_a_missed_round_is_not_waited_for_after_a_restore`
