# Slow syncs on every node stop all uploads

**Found by:** a model-run test of slow links and disks.

**How it showed:** With each `fsync` taking 8 s on all three nodes, no upload of 2 kB was accepted in 175 s, though all were ready. Nothing was lost.

**Cause:** `judge` in `flow/hedging.py` gives a copy up after 15 s of silence, which its two syncs exceed.

**Fix:** A copy that has been sent in full is no longer cancelled after 15 s, or when its peer says that it is slow. It gets a twin on another node, and the first to end counts.
It is given up after 130 s, by when that disk counts as failed, or if there is no other node and the peer has answered nothing else for 15 s.

Scaling the 15 s by the other nodes' syncs was the other way. No such sample exists until one copy has ended, and a node's own disk may be the only quick one.

**Test:** `test_a_round_goes_on_while_syncs_are_slow_on_most_disks` in `tests/simulation/test_syncs.py`.

**Cost:** While all disks are that slow, a blob can be written to more of them than it needs.
