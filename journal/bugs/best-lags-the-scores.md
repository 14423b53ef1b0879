# `export --version best` passed over the last scores

**Found by:** a model's reading of the ranker, and then a test on a real cluster.

**How it showed:** Right after a score was acknowledged, the export still went by the ranking from before it. By the ranker's pace, that lasts 12 s if 6,229 sites score eight versions.

**Cause:** Nodes rank in the background, and rest for a second for each 4,000 values.

**Fix:** A node ranks at once for an admin's export, report or request. Sites get the stored ranking, or thousands of them would each have all scores read. [That changed later](status-lags-the-scores.md).

**Test:** `test_the_best_version_that_is_exported_goes_by_every_acknowledged_score` in `tests/ops/test_scores.py`.

**Cost:** Those three commands read the kept versions' scores once more, and wait if no holder of them is up.
