# A node that had missed the publish held its uploads until it had read every head

**Found by:** a model's reading of the records of a round on 64 servers.

**How it showed:** 21 nodes that had been restarted gave no receipt for a median of 17 s, against 1.4 s for the others. One that had been degraded at the publish before gave none for 30 s, and held the close.

**Cause:** Heads were read ahead on an event: a fit node saw the version change. Any other node fetched them while its first uploads waited, eight at a time, from peers that were busy with the rush. So did one whose reading had met an error.

**Fix:** `HeadReader` goes by the state of the round. While that is open, it reads the heads that are not here. It looks once more when the first upload is accepted, and then waits for no room.
Before that only the newest version of all may displace other models' heads, or a node with many models would read them all at its start and keep the last.

**Gain:** On 6 real nodes with 224 matrices of 1024 x 1024, one was restarted before a rush of 100 sites. The slowest upload took 1.2, 1.2 and 0.8 s, where it had taken 2.1, 2.0 and 1.9 (`benchmarks/slow_merger.py --troubles restarted`). It was not timed at the full size.

**Test:** `tests/simulation/test_warm_heads.py` and `tests/store/test_heads.py`.
