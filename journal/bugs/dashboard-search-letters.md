# The search missed some letters

**Found by:** a model-run test of the dashboard in a browser.

**How it showed:** It did not find Ísafjörður or a name with an okina, and a search of only punctuation found every site.

**Cause:** Unicode does not take those letters apart, and an empty key matches all.

**Fix:** They are mapped, and such a search is matched as typed.

**Test:** `test_odd_names_and_figures_are_shown_and_found` in `tests/ops/test_dashboard.py`.
