# A recovery that lost nothing made sites drop their late work

**Found by:** a model-run test of suspected bugs.

**How it showed:** After "Nothing was lost.", `pull --carry` dropped a late site's work, since "the cluster was restored to an earlier
state".

**Cause:** Every recovery marked a fork in each model.

**Fix:** Only one that is not shown to be lossless does.

**Test:** `test_only_a_recovery_that_may_lose_something_tells_sites_of_a_fork` in `tests/recovery/test_choosing.py`.

**Cost:** None.
