# A refused erasure stored the site's name

**Found by:** a model-run test of the operator's tools.

**How it showed:** After `site erase` at a model that lacked the site, the ledger had the name.

**Cause:** A refusal is kept for the request's repeats, and this one quoted the name.

**Fix:** It no longer does.

**Test:** `test_an_erasure_at_the_wrong_model_stores_no_name` in `tests/ops/test_erasing.py`.

**Cost:** None.
