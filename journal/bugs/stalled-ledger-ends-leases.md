# A stall of the SQLite ledger's disk ended the nodes' leases

**Found by:** a count of why [`stand-in`](../stand-in.md) wrote its uploads again.

**How it showed:** Up to 492 copies in a round were given up, and their uploads sent again. Later runs showed writers of the ledger waiting up to 5 s for its lock. That the leases had ended is our reading, since the nodes' logs were not kept.

**Cause:** A lease lasts 3 s, and no node can renew while one write waits for the disk. Whoever had the lock next ended the leases of all who were still waiting for it.

**Fix:** A writer adds the longest write that it has lately seen, with its wait for the lock, to each lease's time. In four later rounds with such stalls, one copy was given up. Those also admitted fewer uploads, with which alone 40 were in six rounds.

**Test:** `test_the_time_for_which_the_disk_stalls_does_not_count_against_a_lease` in `tests/ledger/test_sqlite.py`.

**Cost:** A node that dies during a stall is noticed up to 3 s later.
