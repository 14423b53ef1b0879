# A private site's count of records left it before any charge

**Found by:** A model-run test of the changes to training, before their release.

**How it showed:** A site whose folder was new at each start, and that was killed in its first round, told the cluster a new noisy
count each time. Nothing was charged, so it was never refused, and the mean of the draws closes in on the true count.

**Cause:** The fix of [a site over its cap](private-site-over-cap.md) had the site ask whether it may claim its count.

**Fix:** The cluster gives the cap and the largest claim that is not dominant, and the site judges its own. A site could already
find that limit by asking. Noting a charge of no rounds before the question was weighed: it would refuse a site that lost its
folder without ever having sent anything.

**Test:** `tests/train/test_spending.py::test_the_count_of_records_stays_at_the_site_until_it_is_charged`
