# The table gave sites the wrong states

**Found by:** a model-run test of the dashboard, in Chromium.

**How it showed:** All sites of an ended model were missing. So were the undrawn sites of an earlier round, once `--sample` was removed.
A site that was enrolled during a hold had no row, and a revoked one that had uploaded showed only as uploaded.

**Cause:** A site was missing unless today's policy had a sample.

**Fix:** A site is missing only if the round under way asks it, and otherwise resting. In an earlier round it is absent. A revocation is noted beside an upload.

**Test:** `test_nobody_is_missing_once_the_programme_has_ended` and `test_the_end_of_sampling_makes_nobody_missing_from_an_earlier_round` and `test_sites_that_come_or_go_during_a_hold_are_shown_as_such` in `tests/ops/test_dashboard_telling.py`.

**Cost:** Earlier rounds say "absent" in a model that never had a sample too. The filter "missing" finds those sites.
