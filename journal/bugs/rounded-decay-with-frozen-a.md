# Rounded weight decay beside a frozen A counted as cover

**Found by:** a model-run test of backups and scores.

**How it showed:** Under `upload_tolerance`, two sites only decayed B of a matrix that a third trained. The version was published.

**Cause:** For a rounded record each factor had to shrink, and a frozen one does not.

**Fix:** An unchanged factor passes too.

**Test:** `test_weight_decay_alone_is_no_cover_for_the_one_site_that_trains_a_matrix` in `tests/ops/test_exposure.py`.

**Cost:** Such a round waits for the admin, as it does without rounding.
