# The best version was deleted for one that was later passed over

**Found by:** a model-run check of the clients' record.

**How it showed:** Six sites scored version 1. Then two took part, and version 3 beat it on those. Once all six were back, version 1 was gone, version 3 had too few scores, and a far worse version was the best.

**Cause:** The number of sites that a version needs falls and rises. Deletion went by the number of the moment. Also, a version whose scores were still coming could take an older one's place, and a lower `keep_versions` or an unpin deleted versions before they were ranked as old.

**Fix:** A scored version expires only once the ranking lists it as `beaten`. That takes [being the best at no bar](../keeping-contenders.md), among old versions whose scores are all in.

**Test:** `test_a_version_that_all_scored_outlasts_a_better_one_that_few_did` and the two after it in `tests/rounds/test_scores.py`.
