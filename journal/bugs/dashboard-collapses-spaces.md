# A banner blamed the wrong site

**Found by:** a model-run test of the dashboard, in Chromium.

**How it showed:** It named `St Mary` for a site with two spaces in that name.

**Cause:** A browser shows several spaces as one, and only names outside of messages were guarded.

**Fix:** Paragraphs, lists and causes keep their spaces.

**Test:** `test_a_banner_tells_names_apart_that_differ_in_their_spaces` in `tests/ops/test_dashboard_telling.py`.

**Cost:** None.
