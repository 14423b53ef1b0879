# The first round drew no sample, or a paused site

**Found by:** CI, where `test_a_draw_passes_over_paused_sites` failed once with no site drawn.

**How it showed:** An admin set `sample`, and the model's first site called a moment later. The round asked every site, and never drew. After a pause instead, it could draw the paused site, and so ask too few.

**Cause:** The first use of a token makes the first draw, and `latest` admits a site on the node's own copy of the ledger. A copy that lacked the new policy saw nothing to draw. The write was guarded only by the site's key, so it landed, and no later site was the first. The test was right.

**Fix:** Until a model has had a site, the node makes its view current before it records one. A guard on the policy would have missed pauses and enrolments, which have a key for each site.

**Test:** `test_the_first_draw_goes_by_the_admins_last_change` in `tests/simulation/test_old_views.py` holds one node's news back for a second. Both its cases failed without the fix.

**Cost:** One more write to the ledger before a model's first site is answered.
