# Lists left things out without a word

**Found by:** a model-run test of the dashboard in a browser.

**How it showed:** The page had 200 of 270 refusals, and the filter for revoked sites missed one that had uploaded.

**Cause:** The list is cut, and a site had one state.

**Fix:** The card says how many there are, and the filter goes by the revocation.

**Test:** `test_the_page_says_what_it_leaves_out` in `tests/ops/test_dashboard.py`. The filter is in
`test_odd_names_and_figures_are_shown_and_found` in `tests/ops/test_dashboard.py`.
