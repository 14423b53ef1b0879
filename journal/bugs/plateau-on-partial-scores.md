# A plateau ended a programme that was improving

**Found by:** model-run tests of admins and of a whole programme.

**How it showed:** The smallest of five sites answered a request first, and its scores ended the programme. Under `--sample`, the draw ended it. And a mean that differed only by rounding broke a tie.

**Cause:** The usual number of sites came from the scores so far, and a version was settled by its own age, not by that of its scores. Versions with few sites in common were compared by their means.

**Fix:** The ranking records when each version was first scored. It counts once all the expected sites have answered, or two rounds later, and only if it shares enough sites with the best. Common sites choose the best wherever there are any. Refusing `--plateau` with `--sample` was not needed. A gain under 1e-12 of the values is a tie.

**Test:** `test_the_first_site_to_score_old_versions_ends_no_programme`, `test_scores_that_are_being_replaced_end_no_programme`, `test_under_a_sample_only_the_same_sites_scores_end_a_programme` and `test_means_that_differ_only_by_rounding_are_a_tie` in `tests/rounds/test_scores.py`.

**Cost:** With a site away, the end comes two rounds later. With a small sample of a large fleet it may never come. Versions that share no site are still ranked by their means, since nothing else is known; `status` names those that are newer than the best.
