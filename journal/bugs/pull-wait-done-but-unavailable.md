# A pull that had succeeded exited with 4, and its repeat skipped the round

**Found by.** A model-run test of the client.

**How it showed.** The link went while `pull --wait` unpacked. The repeat that exit code 4 calls for waited for the
version after.

**Cause.** The command asked for the settings once the folder had switched.

**Fix.** `Start.settings` has them from the answer that the pull began with.

**Test.** `tests/client/test_outages.py`: `test_a_pull_asks_for_nothing_once_the_folder_has_switched`.

**Cost.** The printed settings are as old as the pull is long.
