# A backup was refused after an accepted ledger, a restore and a second accepted ledger

**Found by:** a model-run test of backups among restores and accepted ledgers.

**How it showed:** An accepted ledger took a model from version 2 to 1, and a restore brought 2 back. A folder was begun at version 6. At version 9 another old ledger
was accepted, which lost no version. `backup` then said that the folder "holds version 6 of model m, which this cluster lacks". Nothing was lost.

**Cause:** The first acceptance is in the folder's log, but not in `Round.forks`, since no version was published from there. `Descent` took it for a fork by a release
that lists none. A resumed model has no figures of version 6 that could settle the doubt.

**Fix:** Such a line is ignored if a marked restore follows it, and `Round.eras` of both models reaches back to the version after it. A release that writes eras also lists forks,
so a real fork there would be in `forks`.

- The restore alone is not enough: it may be of a fork that an earlier release made.
- The eras alone failed `test_nor_where_an_earlier_release_made_the_fork_and_listed_none`, whose unlisted fork has eras.

**Test:** `test_and_after_a_restore_made_up_for_an_earlier_acceptance` in `tests/rounds/test_resuming.py`. `test_nor_where_that_release_published_the_last_version_of_the_folder`
in `tests/rounds/test_restoring.py` holds the other side.

**Cost:** None. Where the doubt stays, the folder is still refused, and the way out is a new folder. `test_and_after_a_second_acceptance_made_up_for_the_first` shows such a case.
