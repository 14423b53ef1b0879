# Staged pieces waited for slow uploads with large records

**Found by:** a model-run test of [the speed work](../breaking-the-speed-work.md).

**How it showed:** On a node of 2 GiB, a piece waited 15 s behind 20 slow uploads whose bytes lay in one matrix.

**Cause:** Both take the memory for large requests, and such an upload holds it until it ends.

**Fix:** An eighth of that memory is kept for whichever of the two holds little. One record that is larger than all of it still takes all.

**Test:** `test_a_staged_piece_does_not_wait_for_slow_uploads_with_large_records` in `tests/simulation/test_waiting.py`.

**Cost:** An eighth fewer large requests of one kind run at once.
