Superseded by [snapshots](../backup-snapshots.md). A run no longer decides whether it may replace the last backup.

# A backup was refused after an accepted ledger, a restore and a second accepted ledger

**Found by:** a model-run test of backups among restores and accepted ledgers.

**How it showed:** An accepted ledger took a model from version 2 to 1, and a restore brought 2 back. A folder was begun at version 6. At version 9 another old ledger
was accepted, which lost no version. `backup` then said that the folder "holds version 6 of model m, which this cluster lacks". Nothing was lost.

**Cause:** The first acceptance is in the folder's log, but not in `Round.forks`, since no version was published from there. `Descent` took it for a fork by a release
that lists none. A resumed model has no figures of version 6 that could settle the doubt.

**Fix:** The log is no longer asked if the folder's version has an era, and the cluster has the same one for it. A release that writes eras also lists forks. Within an era only a restore
can put a model back, and that is in `forks`. So the same era and the same forks mean the same version. A resumed model now has its figures, too.

**A first try** ignored the acceptance's line only if a marked restore followed it. That left the refusal after a second acceptance. The rule above was then
dropped because `test_nor_where_an_earlier_release_made_the_fork_and_listed_none` failed with it. That test was wrong: its earlier release wrote eras, which none does. It now writes none, and asserts the same.

**Test:** `test_and_after_a_restore_made_up_for_an_earlier_acceptance` and the one after it in `tests/rounds/test_resuming.py`. `test_nor_where_that_release_published_the_last_version_of_the_folder`
in `tests/rounds/test_restoring.py` holds the other side.

**Cost:** None.
