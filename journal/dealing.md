# Dealing shards

## The problem

Dealing hashed every pair of a matrix and a node. For 18,000 matrices on 256 nodes that took 6.1 s of CPU on the event loop, at each change of the nodes, and a lease lasts 3 s.
Four times a second the scheduler also walked every matrix, and at times every upload and blob.

Tiles brought a new conflict. With 5,000 sites, one tile of a 21504 x 5376 matrix costs 15 CPU s to sum, and all seven with their head cost 51, since a record is decoded once on each node.
So a matrix should stay together. But a lost node's work should be spread as thinly as it can be.

## Options

| Option | Outcome |
|---|---|
| Deal each tile by itself | Not built. By the figures above it more than doubles the sums, and each record crosses the network eight times. |
| Lay the shards end to end, and cut the row into equal stretches | Not built. Nearly every cut splits a matrix, which is 95 of 434 at the national size. |
| Never split a matrix | An output head would stay on one node, and a loss would cost a whole matrix's sum. |
| **The largest run goes to the node with the most room, and what overflows is a new run** | Shipped. It splits only when it must. A lost node's shards find little room anywhere, so the same rule scatters them. |

| Model and nodes | Shards | Dealing | Heirs | Busiest over the mean | Matrices decoded twice | Nodes that share a loss |
|---|---|---|---|---|---|---|
| 18,000 equal matrices, 256 | 18,000 | 125 ms | 116 ms | 1.01 | 0 | 70 |
| 18,624 of 768 x 2048 in groups, 256 | 1,863 | 12 ms | 66 ms | 1.10 | 0 | 7 |
| Gemma 27B, 96 | 1,984 | 4 ms | 15 ms | 1.03 | 0 | 21 |
| Ten of its layers, 16 | 320 | 1 ms | 1 ms | 1.02 | 0 | 11 |
| One layer of Llama 70B, 3 | 57 | | | 1.00 | 2 | 2 |

If heirs went by exact loads, the twenty lightest nodes would be heirs to all the others, and would have to watch them all. So loads count in whole shards there, and
each owner's ties begin at another seat. The first choice of that seat was the number of the owner's first shard, which gave neighbours the same heirs. It is now a hash.

A node that joins the cluster changes most of the deal. Sums that have begun go on as [repeats](repeating.md), within their bound.

## Looks that walk nothing

A node deals again only when the nodes change. Which results no longer count, and which inputs have no live holder, can change only when a blob loses a holder, a result is replaced,
or the round or the nodes change. The view counts those events, and both answers are kept until the count moves. A look then costs a difference of sets over the node's own shards.
