# A site's page looked well with no quorum

**Found by:** a model-run test of the dashboard in a browser.

**How it showed:** With two nodes of three frozen, the page and `status` told a site that the round waited for the admin.

**Cause:** What sites are told came from the round alone.

**Fix:** Without a quorum of nodes they are told that, as a stall, and the page shows stalls in red.

**Test:** `test_a_site_is_told_what_its_round_really_waits_for` in `tests/ops/test_dashboard.py`.
