# An erasure could not be repeated, and missed snapshots

**Found by:** model-run tests of the admin's roles, of snapshots and of the operator's tools.

**How it showed:** A repeat of an interrupted `site erase` was refused, as was the erasure from a deleted model whose name was in use again. With `--backup` it missed snapshots that had the name only in their log, and a backup that was still copying.

**Cause:** Both ends went by the enrolment, and turned to the log only if no model had the name.

**Fix:** Without an enrolment the erasure always visits the log, and leaves a digest by which a repeat is told from a typing error. The search reads each snapshot's log, and names a running backup by its line in the cluster's log.

**Test:** `test_it_can_be_repeated_and_names_each_snapshot_whose_log_has_the_name` and `test_it_names_the_snapshot_of_a_backup_that_is_still_copying` in `tests/ops/test_erasing.py`.

**Cost:** `--backup` reads the log's files. A repeat cannot list the site's versions, since nothing ties its name to the alias any more. A backup that has read the facts and not begun to copy is only mentioned in general.
