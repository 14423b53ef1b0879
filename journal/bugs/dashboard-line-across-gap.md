# Plots drew a line across rounds that were never measured

**Found by:** a model-run test of the dashboard in a browser.

**How it showed:** With fast rounds and few kept versions, the small plots looked whole.

**Cause:** Lines broke only at rollbacks.

**Fix:** They break at any missing round.

**Test:** `test_the_page_says_what_it_leaves_out` in `tests/ops/test_dashboard.py`.
