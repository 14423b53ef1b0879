# Cancel seemed to stop a change that then happened

**Found by:** a model-run test of the dashboard in a browser.

**How it showed:** With the node frozen, the admin confirmed a discard and pressed Cancel. The dialog closed, and the round was
discarded when the node woke.

**Cause:** The dialog had no state for a request under way, and wrote the outcome where nobody could see it.

**Fix:** While a request is out, the dialog says so and cannot be closed. If the outcome is unknown it says that, and its button
reads Dismiss.

**Test:** `test_a_dialog_takes_no_double_tap_and_offers_no_way_back_once_it_has_sent` in `tests/ops/test_dashboard.py`.
