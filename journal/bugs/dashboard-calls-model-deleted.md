# The page called a whole model deleted

**Found by:** a model-run test of the fixes to the admin's tools. [The notice of a deletion](dashboard-deleted-model.md) had
caused it.

**How it showed:** A node restarted while the ledger had no quorum, and its page said that the model had been deleted.

**Cause:** Such a node lists no models, and the page believed that list.

**Fix:** It draws no conclusion from a status that comes with a problem.

**Test:** `test_each_model_is_shown_as_itself_or_not_at_all` in `tests/ops/test_dashboard.py`.
