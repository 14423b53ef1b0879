# After a restore, a running site never pushed again

**Found.** By a model-run test of the training connectors.

**How it showed.** A restore lost the site's upload of the open round. The round waited for it, and `train` went on waiting for
the version.

**Cause.** The Learner kept its own note that it had done the round, and waited for a version without looking at its receipt
again.

**Fix.** For a round that it counted in, the cluster's receipt is the only note. The site looks at it every 30 s while it waits,
and trains the round again if it has gone.

**Test.** `tests/train/test_learner.py`, `test_a_round_that_has_lost_the_sites_upload_is_trained_again`.

**Cost.** Two more requests from each waiting site every 30 s. The round is trained twice, and a private site is charged for both.
