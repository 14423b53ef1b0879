# Another model took a deleted one's place

**Found by:** a model-run test of the dashboard in a browser.

**How it showed:** After a deletion the page showed the next model, with its buttons.

**Cause:** It fell back on the first in the list.

**Fix:** It says that the model is deleted, and shows none until one is chosen.

**Test:** `test_each_model_is_shown_as_itself_or_not_at_all` in `tests/ops/test_dashboard.py`.
