# A score in flight outlived its site's erasure

**Found by:** a model-run test of the leads.

**How it showed:** A node gathers scores for 2 s. One that was written after the erasure had cleaned the book stayed in every later backup.

**Cause:** The write did not look at the site again.

**Fix:** It leaves out the lines of erased sites, and fails if an alias is enrolled meanwhile. A guard on all enrolments would have failed whenever a site first used its token.

**Test:** `test_a_score_in_flight_does_not_outlive_its_sites_erasure` in `tests/rounds/test_scores.py`.
