# A slow first pull cuts others' archives

**Found by:** a model-run test of overload.

**How it showed:** Beside one first pull at 25 Mbit/s, at a node of 2 GiB, an archive got its 200, stood still for 10 s and was cut.

**Cause:** `send_fixed` waits for room in the cache of bases after the headers have gone. A slow reader's pieces keep that room.

**Open.** It should read past a cache that has no room, and count one chunk in its claim. The test passes if the first site's link is quick.

**Test:** `test_a_slow_first_pull_does_not_cut_another_sites_archive` in `tests/simulation/test_open_slow_readers.py`, which is expected to fail.
