# Under a scoring crowd the dashboard named no best version, and called its node silent

Superseded by [keeping scores in memory](../scores-in-memory.md).

**Found by:** a model-run test of [the fix for a lagging status](status-lags-the-scores.md).

**How it showed:** 7,500 sites had scored eight versions with 16 metrics, and went on scoring. Nothing had failed, yet most looks at the page said that the scores could not be read.

**Cause:** A node rested a second for each 100,000 values between two rankings, without a bound. A status waits 5 s for a ranking, and the page waits just as long for the whole answer. The cluster's status also waited for each model in turn.

**Fix:** The rest is a second at most. The dashboard waits 3 s for the ranking, and the cluster's status asks for all models at once.

| Option | Verdict |
|---|---|
| [Rank only the policy's metric](named-best-is-deleted.md) | Kept. It mends that case, but enough kept versions bring the same rest back |
| Name the stored best when time runs out | That is the old wrong answer |
| Keep each version's scores in memory between passes | A second copy that must follow erasures and restores |

**Test:** `test_no_number_of_scores_makes_a_node_rest_for_longer_than_a_status_waits` and the next in `tests/rounds/test_scores.py`. The dashboard's 3 s have no test.

We ran two crowds of 7,500 sites once each, on a busy machine, with the page open. Every look at it named the best.

| Scores | Slowest `status` | Slowest `pull --version best` |
|---|---|---|
| 8 versions, 16 metrics | 1.0 s of 106 calls | 1.0 s |
| 76 versions, 1 metric | 5.0 s of 4 calls, which all named the best | 5.3 s |

So with about 600,000 values of the policy's metric, `status` is at the end of its wait.

**Cost:** A pass over 800,000 values takes about 2 s of a core. So while such a crowd scores and callers keep asking, ranking can take two thirds of a node's core. If a pass outlasts the wait, the page and `status` name no best, and say why. `pull --version best` waits for the pass.
A test in `tests/rounds/test_open_bugs.py` shows the cause, and is expected to fail.
