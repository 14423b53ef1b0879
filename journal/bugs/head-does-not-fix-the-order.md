# Two forgeries of the log's order passed its check

**Found by:** model-run tests of backups and of the admin's roles.

**How it showed:** With a head from after a real restore, the lines before it could be put in any order. And with any head, a line could be marked as lost and added again at the end. The check exited with 0.

**Cause:** A restore joins two chains, and their hashes do not say where each line stands. A real restore also put lost lines at the end, just as the forger did.

**Fix:** The head of a log that is not one plain chain has a digest of its order. A restore puts lost lines back in their places, so no move needs an excuse, and the check has none.

| Option | Verdict |
|---|---|
| Fail the real restore of lost lines too | Safe, but a rightly mended log would not pass with its head |
| Put lost lines back by their numbers | Once rejected, since a number means nothing in another ledger. It does if a later line also follows that line's hash. Taken |
| Write the order into the line `restore_log` | It would not cover logs that were already restored |

At first a file was filled whole or not at all, which was [a bug](mended-log-fails-its-head.md).

**Test:** `test_a_head_from_after_a_restore_passes_its_own_order_and_no_other` and `test_a_line_that_is_marked_as_lost_excuses_no_move` in `tests/rounds/test_audit_log.py`, and `test_the_restore_of_an_old_snapshot_gives_up_no_line_that_a_later_one_has` in `tests/ops/test_backup_faults.py`.

**Cost:** Such a head is 33 characters longer. If only another cluster's backup has the lost lines, they still go to the end, and the check fails once as `restored_log`. A bare hash from an earlier release does not fix how two chains are interleaved.
