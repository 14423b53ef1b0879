# A backup that had lost every snapshot raised no alarm

**Found by:** a model-run test of the operator's tools.

**How it showed:** All files in `snapshots/` were deleted. The next backup exited with 0.

**Cause:** The backup's name was only in its snapshots, so it passed for a new one.

**Fix:** Each run also keeps that name in `series/`. A storage that is emptied wholly is still just like a new disk.

**Test:** `test_a_backup_that_has_lost_every_snapshot_does_not_pass_for_a_new_one` in `tests/ops/test_going_back.py`.
