# Two names looked the same

**Found by:** a model-run test of the dashboard in a browser.

**How it showed:** "clinic 1" and its twin with two spaces could not be told apart, and a search put the wrong one first.

**Cause:** A browser shows a run of spaces as one.

**Fix:** Runs are kept and underlined. A match that differs only in case ranks above one that differs in spaces.

**Test:** `test_odd_names_and_figures_are_shown_and_found` in `tests/ops/test_dashboard.py`.
