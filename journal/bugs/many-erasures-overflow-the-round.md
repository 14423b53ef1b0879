# Many erasures in one round overflow its key

**Found by:** a model-run test of erasures, after reading the code.

**How it showed:** With 100 kept versions and no new round, the 225th erasure and all later ones ended with `too_large`. Those sites stayed in the versions' receipts. With 8 versions it would take about 2,800.

**Cause:** `erasure.leave_version` adds the hash of each blob that it replaces to `Round.erased`, and only a publish empties that. The key grows by 67 bytes for each site and version, up to the limit of a transaction.

**Fix:** Open.

**Test:** `test_erasures_from_published_versions_do_not_lengthen_the_rounds_key` in `tests/ops/test_uploads_after_changes.py`.
