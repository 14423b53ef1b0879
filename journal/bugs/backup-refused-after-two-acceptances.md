# A backup was refused after an accepted ledger, a restore and a second accepted ledger

**Found by:** a model-run test of backups among restores and accepted ledgers.

**How it showed:** An accepted ledger took a model from version 2 to 1, and a restore brought 2 back. A folder was begun at version 6. At version 9 another old ledger
was accepted, which lost no version. `backup` then said that the folder "holds version 6 of model m, which this cluster lacks". Nothing was lost.

**Cause:** The first acceptance is in the folder's log, but not in `Round.forks`, since no version was published from there. `Descent` took it for a fork by a release
that lists none. A resumed model has no figures of version 6 that could settle the doubt.

**Fix:** None yet. Back up into a new folder.

**Test:** `test_and_after_a_restore_made_up_for_an_earlier_acceptance` in `tests/rounds/test_resuming.py`.
