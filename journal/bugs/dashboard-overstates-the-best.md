# The dashboard named the best version without the doubts of `status`

**Found by:** a model-run comparison of the page with the commands.

**How it showed:** `status` said that newer versions may be better than version 0. The page only called version 0 the best. It also lacked the count towards the plateau, and the word that no version is the best yet.

**Cause:** The page did not read those fields.

**Fix:** The round's card has the same sentences, also after the end.

**Test:** `test_the_best_version_is_named_with_all_that_status_says_of_it` in `tests/ops/test_dashboard_telling.py` compares the two texts.
