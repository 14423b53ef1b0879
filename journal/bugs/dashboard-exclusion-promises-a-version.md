# The dialog of an exclusion promised a version that did not come

**Found by:** a model-run test of the dashboard in a browser.

**How it showed:** The exclusion made another site dominant, and the round waited.

**Cause:** The dialog knew only of too few sites.

**Fix:** It says that what is left may need a decision. To predict which would take the cluster's rules in the page, or a new
route.

**Test:** `test_dialogs_keep_up_with_the_uploads` in `tests/ops/test_dashboard.py`.
