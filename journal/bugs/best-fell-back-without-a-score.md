# The best fell back to a long beaten version

**Found by:** a model-run test of the fix for [a deleted best version](best-deleted-while-few-score.md), which caused it. No release had it.

**How it showed:** Six sites scored version 1, and three scored every fifth version, each better than the last. With no new score, the best went from version 20 back to version 1.

**Cause:** The usual number of sites was the median of the young versions and the widest old one. With one young scored version, the old one set the bar alone.

**Fix:** The ranking records how many sites scored each of the nine newest scored versions, and the bar goes by those, kept or not. An old version is deleted only if that [changes the winner at no bar](../keeping-contenders.md#the-second-form).

**Test:** `test_one_old_version_does_not_set_the_bar_for_a_programme_that_is_seldom_scored` and `test_only_a_score_changes_the_best_however_long_versions_are_kept` in `tests/rounds/test_scores.py`.
