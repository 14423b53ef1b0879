# The version that `status` had named as the best was deleted

**Found by:** a model-run test of [the fix for a lagging status](status-lags-the-scores.md).

**How it showed:** 500 sites scored a pinned version best. `status` and `export` named it, the admin took the pin off, and it expired. Also, with 5,000 sites and 16 metrics, the dashboard waited so long for each ranking that it called its node silent.

**Cause:** That fix stored nothing, and the collector goes by the stored ranking. A ranking also sorted all metrics' values, and rested for them all.

**Fix:** A node stores a ranking before it names another best than the stored one. It also ranks before an unpin, a change of the retention or a cancelled request, which could cost the best version even if nobody had asked. A ranking takes only the policy's metric.

**Test:** `test_a_version_that_has_just_become_the_best_is_not_let_go` in `tests/ops/test_scores.py`, and the last line of `test_callers_share_a_ranking_and_none_is_given_while_the_scores_cannot_be_read`.

**Cost:** Under `--best`, those three changes wait while a file of scores is out of reach.
