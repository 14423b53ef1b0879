# The simulator ran a real thread, so a seed did not repeat

**Found by:** CI, where `test_rounds_stay_exact_when_a_workers_head_loses_or_is_given_up` failed once, since no head was given up.

**How it showed:** Eight runs of that test's one seed took eight different times, from 39 to 47 simulated seconds.

**Cause:** Two traces of every callback first differed in an export. It ends a matrix that is cut into tiles with `Threads.submit`, and the simulator had replaced only `Threads.map`. So a real thread told the simulated loop of its end, at whatever event the world had reached. Every scene with such an export was left to chance. The test of repeatable seeds has none.

The machine leaked in too: its cores and memory set how many jobs a client begins at once. A scene could pass on four cores and go another way on 32.

**Fix:** `submit` runs its job at once, and the start of any real thread is an error. Simulated clients have 4 cores and 64 GiB everywhere.

The test also relied on six rounds to bring both a lost head and one that is given up, which any change to the nodes could undo. It now goes on until it has met both, and checks each of those rounds.

**Test:** Without the new `submit`, every scene that exports a cut matrix fails at the thread's start. With it, 395 scenes ended at the same time and after the same number of events, on four cores and on three.
