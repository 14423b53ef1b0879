# A Learner's own fetch ahead makes its next load fail

**Found by:** a model-run test of pulls.

**How it showed:** With 21.2 MB free beside a checkpoint of 17.7 MB, the fetch ahead took 6.5 MB. The next load raised `no_space` out of `rounds()`.

**Cause:** The two branches of `Pull._check_space` disagree. For a trainer in memory the fetch ahead keeps room only for uploads. The load asks for a whole start on disk, which it never writes.

**Open.** Left to try: ask for a start's room only if one is written, and have the fetch ahead keep what the same function will ask.

**Test:** `test_a_trainers_fetch_ahead_leaves_the_room_that_its_next_load_asks_for` in `tests/client/test_open_cache.py`, which is expected to fail.
