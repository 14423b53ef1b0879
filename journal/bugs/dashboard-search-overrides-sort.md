# A search overrode the order that the arrow showed

**Found by:** a model-run test of the dashboard, in Chromium.

**How it showed:** Sorted by loss and searched for "ward", the highest loss was row 711.

**Cause:** The best matches always came first.

**Fix:** They come first only until a column is chosen, and no arrow is shown meanwhile.

**Test:** `test_a_search_keeps_the_order_that_the_arrow_shows` in `tests/ops/test_dashboard_telling.py`.

**Cost:** None.
