# Next skipped sites

**Found by:** a model-run test of the dashboard, in Chromium.

**How it showed:** When sites of the first page uploaded, as many missing sites were on neither page.

**Cause:** A page began at a count of rows, and rows move when their state changes.

**Fix:** A page begins after the position in the order at which the last one ended.

**Test:** `test_next_skips_no_site_when_others_upload_and_keeps_the_focus` in `tests/ops/test_dashboard_telling.py`.

**Cost:** The dashboard's two routes take `after` in place of `page`.
