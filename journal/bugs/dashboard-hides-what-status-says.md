# The page hid what `status` says

**Found by:** a model-run test of the dashboard, in Chromium.

**How it showed:** It did not say that the programme ends with this round, that a held round's model is paused, why a drain waits, or that a ledger member is unreachable.

**Cause:** The page was sent those facts and did not draw them.

**Fix:** It draws them, and also the late sites and the end of pushes without proof.

**Test:** `test_the_last_round_of_a_programme_is_shown_as_status_shows_it` and `test_the_troubles_of_nodes_and_of_the_ledger_are_shown` in `tests/ops/test_dashboard_telling.py`.

**Cost:** None.
