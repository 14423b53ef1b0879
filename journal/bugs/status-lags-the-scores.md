# `status` and a site's `pull --version best` passed over the last scores

**Found by:** a model's reading of the ranker, [when the export was mended](best-lags-the-scores.md).

**How it showed:** Right after a score was acknowledged, they named the version that had been the best before it. So did the dashboard and a site's `export --lora`.

**Cause:** They read the stored ranking. We had feared that thousands of callers would each have all scores read.

**Fix:** A node ranks for those who ask, and [at first](named-best-is-deleted.md) wrote nothing. It keeps the result until a score, a site, a version or the policy changes. All who come during one pass share the next, and the node rests between passes. If the scores cannot be read in 5 s, the status names no best version, and says why.

| Option | Verdict |
|---|---|
| Store a ranking for each caller, as the export did | Nodes overtake each other, and a status must answer without a quorum |
| Rank before a score is acknowledged | A crowd's scores would wait for each other |
| Rank for every `/latest` | Training would stop while a file of scores is out of reach. So a caller that wants the best asks with `ranked` |

**Test:** `test_so_does_the_one_that_any_other_reader_gets` in `tests/ops/test_scores.py`, and `test_callers_share_a_ranking_and_none_is_given_while_the_scores_cannot_be_read` in `tests/rounds/test_scores.py`.

**Cost:** While 10,000 sites scored at three nodes, a status took 0.06 s at the median and 0.53 s at most, in one run. A client of 0.7.0 does not send `ranked`, so its pull still gets the stored ranking.
