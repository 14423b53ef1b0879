# The report called improving sites worse

**Found by:** model-run tests of admins and of the dashboard.

**How it showed:** With `--against 2`, a site with no later score had version 1 compared with 2. The page and the command also counted different sites as worse.

**Cause:** A site's last value could be older than its baseline, and both came only from the columns shown.

**Fix:** Only later versions are compared. Unless `--versions` is given, the verdict uses all the versions that one answer can cover, which are 4 to 500 by the size of the fleet.

**Test:** `test_a_site_is_compared_only_with_its_later_scores` in `tests/rounds/test_scores.py`, and `test_who_got_worse_does_not_depend_on_the_columns_shown` in `tests/ops/test_scores.py`.
