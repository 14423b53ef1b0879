# A precomputed reference made a slow site miss its rounds

**Found by:** a model-run test of the fixes to the `Learner`.

**How it showed:** With `overlap=True`, a site whose reference took 13 s of a 24 s round counted in 2 of 6 rounds. Without overlap it counted in all.

**Cause:** Since [an earlier fix](precomputed-reference-outlasts-a-switch.md), such a round begins again at the switch. It still began ahead, so each reference was worked out twice.

**Fix:** No round begins ahead after one whose trainer had such a reference.

**Test:** `test_no_round_begins_ahead_after_one_that_worked_out_its_reference` in `tests/train/test_ahead.py`.

**Cost:** Such a site waits for its upload and the next version.
