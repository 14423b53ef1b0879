# Hearing the other nodes' witnesses

A node's own witness cannot show that the ledger has lost what happened while the node was away. [The first fix](bugs/returning-node-forks-rolled-back-ledger.md) asked the others once, at a start,
and took silence for consent. A lone node then admitted a revoked site. So did one that was only paused. Two such nodes ran rounds, and went on when a node that knew better came back.

## The rule

A node refuses a ledger that lacks what any node is known to have seen. It keeps that node's word in its own `witness.json`, until that node gives another or a recovery founds a new ledger.
The refusal is the one that its own witness causes, so the separate waiting state of the first fix is gone.

| The word comes | Which covers |
|---|---|
| By asking everyone before the next answer: after a start, a fresh read of the ledger, or 3 s without a write to it | A node that was down, paused or cut off |
| By asking the nodes that hold no lease, about every 3 s | A witness that cannot read the ledger, and so notices nothing |
| From a node that refuses the ledger, which tells everyone every 3 s | A witness whose own joining was lost |
| With a request, since each answer names the node's position and a client repeats the last | Witnesses that are all down |

After a start, or 30 s without the ledger, a node also serves nothing until one other node has answered. With three nodes, those two include one of any two that ran a round.

## Options

| Option | Outcome |
|---|---|
| Wait for all nodes, or for a majority | Not taken. Rounds must go on with any 2 nodes. |
| Do not join until another answers | Dropped on paper. Two new nodes would never find each other if the only listed one were dead. So a node joins, and does not serve. |
| Every node asks every absent one | In the simulated loss of 6 nodes of 18, a waiting loop was 53% busy, and the limit is 50%. Now each asks its share, and whoever hears tells the rest. |
| Ask like any other question | Dropped on reading. A node that had just returned would be avoided for 10 s, and 32 silent nodes could take all 128 places. |
| Refuse only the caller that has seen more | Not taken. The others would go on with a history that must be given up. We had thought that a site's word could never stop a node, since any site could then stop all. A signature with the peer secret makes it a node's word. |
| Let a relayed word stand for good | Not taken. After all hosts are put back on purpose, sites must be able to send their uploads again. So the node that signed is asked first, and its answer counts. |

## What no rule can close

Superseded for three nodes by [the second witness](second-witness.md).

Take two runs. In the first, nodes b and c are away, a confirms a write, a goes down, the ledger is put back, and b and c return. In the second, a goes down before that write, and nothing is put back.
The disks of b, c and the ledger are the same in both. So is every message that they get, until a returns or a caller comes that a has answered since. The second run has two nodes and a ledger, so rounds must go on. So they go on in the first.

Having every write wait for a second node's witness would close that for three nodes, but not for four, where two pairs need not meet. It would also end an admin's changes at a last surviving node.
Once the word arrives, b and c stop, and `recover` lists both histories. `test_two_that_missed_it_serve_nothing_while_nobody_tells_them` is expected to fail.

## Costs

- A node that restarts while all the others are down answers only `status`. To read from it, or to forget the others, start any second node, even with an empty disk.
- One returning node can stop a cluster that has run on a rolled-back ledger for days. The operator then chooses a history.
- After an outage of the ledger, the first answers take up to 0.25 s more while a node hangs, and 2 s more if all others do.
- A request and an answer have about 100 more bytes. A node whose view lacks the caller's position makes one write to catch up.

A start no longer makes each other node decode its notes, since the question now has a route that reads no file.
