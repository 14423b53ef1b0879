# A plateau never ended a programme that was seldom scored

**Found by:** a model-run test of the fix for [a deleted best version](best-deleted-while-few-score.md), which caused it. No release had it.

**How it showed:** Six sites scored version 1, and three scored every fifth version. All after version 10 were worse, and `--plateau 3` did not end the programme.

**Cause:** The bar rose and fell as versions aged, so [the best went back and forth](best-fell-back-without-a-score.md). Each change began the count again.

**Fix:** The same: only scores move the bar.

**Test:** `test_a_plateau_ends_a_programme_that_is_seldom_scored` in `tests/rounds/test_scores.py`.
