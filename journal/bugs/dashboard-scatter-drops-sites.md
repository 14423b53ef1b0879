# The plot of sites dropped some in silence

**Found by:** a model-run test of the dashboard in a browser.

**How it showed:** With negative losses it said that there were no uploads.

**Cause:** Its axes were always logarithmic.

**Fix:** An axis is linear if a value is not positive, and the card counts the sites that lack the figure.

**Test:** `test_odd_names_and_figures_are_shown_and_found` in `tests/ops/test_dashboard.py`.
