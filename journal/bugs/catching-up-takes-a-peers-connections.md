# Sites that catch up take all of a peer's connections

**Found by:** a model-run test of the system's limits.

**How it showed:** 120 sites caught up on eight lanes, at four nodes with 1,024 files each. After they had left, one node held 560 files, and did not answer `/live` in 10 s.

**Cause:** `from_maker` calls the peer without a `Lane`, so each lane of each site opens a connection to it. They stay idle for 25 s, and a crowded node never closes a peer's.

**Open.** These reads should go through a lane. The test passed with a trial that allows eight at once.

**Test:** `test_sites_that_catch_up_open_few_connections_between_nodes` in `tests/simulation/test_open_memory.py`, which is expected to fail.
