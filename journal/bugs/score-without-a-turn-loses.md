# A score through a node of 0.7.0 lost to an earlier one

**Found by:** a model-run test of backups and scores.

**How it showed:** During a rolling upgrade a site reported through a new node, and corrected that through an old one. The first score stood for good.

**Cause:** An old node files no turn, which was read as the earliest turn.

**Fix:** The last score with a turn and the last without are compared by their times, as in 0.7.0. Comparing each pair as it is read would not be transitive, so the order of the batches would matter.

**Test:** `tests/rounds/test_sheets.py`.

**Cost:** Against a score that 0.7.0 filed, a wrong clock can still pick the earlier one. Nothing else in that score says when it came.
