# Rollbacks outran the checker's record

**Found.** By seed 7988 of the simulator on 0.5.0, and by seed 8174 on later code.

**How it showed.** The recorder was told that version 8 had expired, so no later version was checked.

**Cause.** The harness's. Lost replies held up the recorder. Sites wait for it, but the admin who rolls back did not, and alone made
more versions than `keep_versions` keeps.

**Fix.** That admin skips a turn only if its version would expire one that is unread. Until then a run's history is the same as before,
so no seed that passed had to change. With those two lines added to the harness of 0.5.0, seed 7988 is checked to its end: 16 versions,
where it had 7, and no promise is broken. Seed 8174 passes too.

**Test.** `tests/simulation/test_found.py`, `test_an_admin_who_rolls_back_lets_no_version_expire_unchecked`.

**Cost.** None.
