# One model's lost data kept the admin from signing in

**Found by:** a model-run test of the dashboard in a browser.

**How it showed:** With the first model's layout out of reach, the page stayed on the form.

**Cause:** The nodes and the model were loaded together or not at all.

**Fix:** The nodes and the list of models are shown, with the cause of the missing figures.

**Test:** `test_each_model_is_shown_as_itself_or_not_at_all` in `tests/ops/test_dashboard.py`.
