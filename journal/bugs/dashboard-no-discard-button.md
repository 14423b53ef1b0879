# A round whose uploads were all excluded had no Discard button

**Found by:** a model-run test of the dashboard in a browser.

**How it showed:** The page advised a discard and offered none.

**Cause:** The button went by the uploads that count.

**Fix:** It goes by those that were accepted.

**Test:** `test_odd_names_and_figures_are_shown_and_found` in `tests/ops/test_dashboard.py`.
