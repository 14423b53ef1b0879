# Beside a stuck fold, a backup waits a minute for each lost file

**Found by:** a model-run test of the operator's tools.

**How it showed:** A fold had lost 16 files of the version before it. After 330 s `backup` had stored no snapshot, not even of another model,
and was at the 11th of 33 looks. A large model's version has hundreds of files.

**Cause:** While a model is folding, a backup first copies all that the cluster lists, and each blob that cannot be read ends a look.
Only later does it leave out a whole version for one such blob. So each is tried twice in turn, with all of the patience.

**Fix:** Once a blob is given up, no other blob of its version is asked for, since no snapshot would keep it.

**Test:** `test_a_backup_beside_a_stuck_fold_does_not_wait_for_each_lost_file` in `tests/ops/test_restoring_room.py`.
