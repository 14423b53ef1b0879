# A double tap confirmed an exclusion

**Found by:** a model-run test of the dashboard in a browser.

**How it showed:** At a phone's width, the second of two taps on Exclude landed on the dialog's own button.

**Cause:** That button was live as soon as the dialog opened.

**Fix:** It is off for the first 0.7 s, in every dialog.

**Test:** `test_a_dialog_takes_no_double_tap_and_offers_no_way_back_once_it_has_sent` in `tests/ops/test_dashboard.py`.
