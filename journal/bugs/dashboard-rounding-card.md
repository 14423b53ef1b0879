# The card on rounding called a rounded version exact

**Found by:** a model-run test of the dashboard in a browser.

**How it showed:** It said that every upload was exact, beside a held version of 9.4%.

**Cause:** It drew only on the history, which follows the publish.

**Fix:** It also draws the kept and the held versions.

**Test:** `test_a_held_version_is_on_the_card_of_rounding` in `tests/ops/test_dashboard.py`.
