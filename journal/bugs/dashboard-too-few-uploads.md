# A site was told that a round with no uploads waited for the admin

**Found by:** a model-run test of the dashboard in a browser.

**How it showed:** The model needed three uploads, and had none.

**Cause:** A round with no deadline and no count was taken to wait only for its close.

**Fix:** It waits for uploads until it has enough.

**Test:** `test_a_site_is_told_what_its_round_really_waits_for` in `tests/ops/test_dashboard.py`.
