# Refreshes took the focus and the selection

**Found by:** a model-run test of the dashboard, in Chromium.

**How it showed:** A viewer lost both every two seconds. Enter on Next worked only once.

**Cause:** A part that differed at all was replaced whole. A viewer's table always differed, since its buttons were removed after it was drawn.

**Fix:** Buttons are drawn only for those who may use them, and only the nodes that changed are replaced.

**Test:** `test_a_viewer_keeps_the_focus_and_a_selection` and `test_next_skips_no_site_when_others_upload_and_keeps_the_focus` in `tests/ops/test_dashboard_telling.py`.

**Cost:** None.
