# A locked model raised no alert

**Found by:** a model-run test of the operator's tools.

**How it showed:** Nobody ran `site confirm` after a restore. No round ended, and the gauges `round_stalled` and
`round_overdue_seconds` stayed 0.

**Cause:** A lock stops the round's time, as a pause does, but only a pause counted as a stall.

**Fix:** An open round whose sites are locked is stalled. Like a paused one it is not overdue, since its time does not run.

**Test:** `test_a_round_whose_sites_are_locked_is_stalled` in `tests/rounds/test_obstacles.py`.

**Cost:** None.
