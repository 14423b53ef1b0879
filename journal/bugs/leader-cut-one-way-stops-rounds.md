# A leader that nobody could call stopped all rounds

**Found by:** a model-run check of the clients' record.

**How it showed:** The host of etcd's leader rejected the other hosts' connections, and could still call them. Both healthy nodes were `down` for as long as that lasted.

**Cause:** Raft's messages go over connections that either side has made, so the leader kept leading. But a follower passes on the renewal of a lease by calling the leader.

**Fix:** Only the leader can hand over, and it cannot be called, so its own supervisor looks. Every 2 s it renews a lease that does not exist through each follower.
If no majority can do that twice running, it hands over to a follower that could not. The choice is random, so that two such hosts do not pass it back and forth.

A node could instead take a new lease at each beat, since grants go through Raft. That would double the ledger's writes just when it is slow, and leave the leader on a faulty host.

**Test:** `test_a_leader_that_the_others_cannot_call_hands_over_so_that_leases_live` in `tests/ledger/test_failover.py`.

**Cost:** One small call to each follower every 2 s. The healthy nodes still lose their leases for some seconds.
