# Ten national layers on separate machines

## The questions

One machine of 32 cores holds two layers on three nodes. It left four questions that only more machines can answer.

1. What is ready p99 when the nodes' own links have a limit? On loopback a node sends 2.4 GB/s, so the egress, which is half of the floor, never shows.
2. Is the long tail of the uploads real? With three nodes each has 1,667 uploads open, which is more than it has buffers for. Sixteen nodes have 312 each.
3. What does a lost node add? Of three nodes it is a third of the cluster, and of sixteen it is nearer to the target's share.
4. If a zone is away for a minute at the peak, how soon after its return is the version out?

The smallest cluster for them is ten layers: 16 servers of 4 cores, 3 ledger hosts, 3 machines for real sites, and enough load machines to take in 10 GB/s.
The fourth is asked of 96 nodes, six on each of those servers, with tiny matrices. There the ledger's hosts are apart too, so its share of a round can be counted.
