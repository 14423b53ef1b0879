# The dashboard kept an erased site's scores, and hid a failed report

**Found by:** a model-run reading of the page's code, then in Chromium.

**How it showed:** A page showed a metric that only one site had sent. After that site's erasure, its name and score stayed. And if the first report could not be fetched, the page looked as if no site had scored.

**Cause:** The page went on asking for the metric that was gone, and kept its last report. A failure was shown only inside a report.

**Fix:** The page goes back to the default metric. Without a report, it says why.

**Test:** `test_an_erased_sites_scores_leave_a_page_that_shows_its_own_metric` and `test_scores_that_cannot_be_read_do_not_pass_for_none` in `tests/ops/test_dashboard_telling.py`.
