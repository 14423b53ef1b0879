# An erased site stayed on an open page

**Found by:** a model-run test of the dashboard, in Chromium.

**How it showed:** The table of an earlier round went on showing the site's name and figures.

**Cause:** The page read that round again only when the number of valid tokens changed.

**Fix:** The overview says when an enrolment or a version last changed. The round, and a site's history on the screen, are then read again.

**Test:** `test_an_erased_site_leaves_an_open_page` in `tests/ops/test_dashboard_telling.py`.

**Cost:** One more look-up for each site in an overview.
