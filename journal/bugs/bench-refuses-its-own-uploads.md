# The benchmark's own uploads were refused, and it gave no reason

**Found by:** a benchmark run with 50,000 sites. A model-run test of load traced it.

**How it showed:** In one of three runs, three uploads were never acknowledged, each with an empty reason. That run's seed is not recorded. With seed 13, 17 went the same way, and the nodes had refused all of them as too large.

**Cause:** Each synthetic site's noise grows as the root of their number, and the model's `max_update` stayed 1. The largest updates were 0.31 of it with 2,000 sites, and 0.92 to 1.02 with 50,000.
The report gave the problem of a site's last call, which was its download.

**Fix:** `max_update` grows with the noise. The report gives the problem of the call that it speaks of. The run with 50,000 sites has not been repeated.

**Test:** `test_the_largest_updates_stay_well_within_max_update` in `tests/bench/test_workload.py`, and `test_an_upload_that_was_refused_is_listed_with_the_cause` in `tests/bench/test_judging.py`.

**Cost:** None.
