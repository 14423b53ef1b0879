# Five small faults of the page

**Found by:** a model-run test of the dashboard, in Chromium.

**How it showed:** A name of 55 characters overflowed a phone. A viewer was told to close the round. The choice of a score was blank after a visit to another model, under which a site's history stayed.
A dot did nothing under a filter.

**Cause:** The header had no greatest width, the sentence ignored the role, and those choices outlived what they were made for.

**Fix:** Names wrap, a viewer is told who can close, and a change of model or a click on a dot resets those choices.

**Test:** `test_long_names_fit_a_phone` and `test_nothing_of_one_model_lingers_under_another` and `test_a_dot_finds_its_site_whatever_the_filter` in `tests/ops/test_dashboard_telling.py`.

**Cost:** None.
