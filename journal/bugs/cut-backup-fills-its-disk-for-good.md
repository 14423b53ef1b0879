# A cut backup kept every later run from starting

**Found by.** A model-run test of backup and restore.

**How it showed.** The disk had room for 2.5 backups. One run was killed and its round published, and each later run
failed for lack of room.

**Cause.** Files that no index lists were deleted only after a run had succeeded.

**Fix.** What neither the old index nor the new snapshot lists is deleted before room is asked for, but after the check
that may refuse the run.

**Test.** `tests/ops/test_backup_faults.py`: `test_what_a_cut_run_left_is_deleted_before_room_is_asked_for`.

**Cost.** Nothing.
