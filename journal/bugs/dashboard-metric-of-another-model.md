# One model's metric stuck to the next

**Found by:** a model-run test of the dashboard in a browser.

**How it showed:** After a model with only `loss`, another showed only that.

**Cause:** The page's own choice was taken for the admin's.

**Fix:** It chooses again for each model.

**Test:** `test_each_model_is_shown_as_itself_or_not_at_all` in `tests/ops/test_dashboard.py`.
