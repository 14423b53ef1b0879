# SIGTERM in an outage lost a finished round

**Found by:** a model-run test of the sites' clients over many rounds.

**How it showed:** `train` ended its 200 steps while the cluster was away, and got SIGTERM. The restart took all of them again.

**Cause:** The upload asked the cluster about privacy before it saved the work.

**Fix:** It saves first.

**Test:** `test_finished_steps_are_saved_before_any_wait_for_the_cluster` in `tests/train/test_claims.py`.
