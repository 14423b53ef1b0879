# The best version was deleted while scores came in

**Found by:** a model-run test of admins and scores.

**How it showed:** Version 0 led for five seconds, on the scores of two small sites or on scores that were about to be replaced. The best version expired in that time.

**Cause:** The ranking kept the best and the best of the older versions. Version 0 could take both places, though it is kept anyway.

**Fix:** The second place goes only to a version that would expire. A version also stays for two rounds after a request, and while its scores are awaited. One that is displaced without a comparison on enough common sites joins the former bests. Keeping every displaced leader was weighed too: scoring the newest first makes eight of them, and a bounded list would drop the true one.

**Test:** `test_the_best_version_outlasts_the_brief_lead_of_one_that_is_kept_anyway` and `test_no_version_expires_while_it_is_scored_again` in `tests/rounds/test_scores.py`.

**Cost:** One more kept version while version 0 or a pin leads.
