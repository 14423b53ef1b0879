# Not waiting for the slowest node

[One rule for repeating shards](repeating.md) has since replaced this mechanism.

## The problem

The first full-size round with [integer products](integer-products.md) took 54 s, although the median node had recorded its results at 27.7 s.
The new table of nodes showed why. One node's host had stolen 119 s of its four cores' time. Its sums ended at 39 s. It was not slow enough to
[step aside](slow-nodes.md), and others repeated its matrices only after 6 s with no new result. They then needed just 4 to 5 s for a whole matrix.
The same cluster took 39.5 s in the next round, when that node had stepped aside.

So a repeat is cheap, and the fault was to begin it late.

## Options

| Option | Outcome |
|---|---|
| Weights from the last round | Already there. They help against a host that is always slow, and hosts starve other nodes in each round. |
| Step aside sooner | Not tried again. It once cascaded through 13 nodes, and a node at half its speed still carries uploads and downloads. |
| Deal parts of a matrix | Not built. The head's SVD needs the whole sum, so 128 MiB of float64 for each part would cross the network after the close. |
| Hand over a partial sum | Not built. The slow node would have to send it, and the bytes would depend on the moment. |
| The lagging node tells the ledger | Not built. It needs a new fact, and a node that is starved is late to say so. |
| **The node that would inherit a matrix watches its owner, and sums it too** | Shipped. It needs no agreement: both make the same bytes, and the first record wins. |

A sum's *lag* is the age of the first upload that it lacks. The heir asks the owner only when its last answer would make it seem behind, so a
healthy round costs a node about one request a second at most, and silence counts as no progress. If the owner then dies, its heirs have the sums already.

## The threshold

| Trailing the heir by | On 64 machines |
|---|---|
| 4 s, and never given up | About a fifth of the matrices were summed twice. At the peak, around 13 s, healthy nodes trail by 4 to 6 s and then catch up. CPU a node rose from 57.5 to 62.7 s, and nodes had up to six results to finish. |
| 8 s while the round is open, 3 s after the close, and given up once the owner is level | Shipped. [The wait](cluster-wait.md) has its rounds. |

In the simulator, one node of 8 is slowed to a quarter of its cores as the round starts. These are the seconds that it adds to the turnaround, on
seeds 0 to 2 (`round_with_a_starved_node` in `tests/simulation/test_flow.py`):

| Sites | With covering | Without | Its sums end, after the close | Covered |
|---|---|---|---|---|
| 100 | 4.3 to 4.4 | 4.3 to 4.4 | 2.1 s | no |
| 150 | 4.9 to 5.3 | 4.7 to 5.2 | 2.8 s | no |
| 200 | 2.3 to 2.4 | 5.8 to 6.1 | 3.5 s | yes |
| 300 | 2.0 to 2.4 | 7.2 to 8.0 | not traced | yes |

Covering seemed to lose at 150 sites, and we suspected sums that were begun too late to win. A trace showed that none was begun. The slow node's sums end
just before they trail by 3 s, and its finishing then takes 3.6 s, which no heir watches. The difference was chance: in eight more pairs of runs,
seven were within 0.2 s of each other, either way. In the eighth the sums did trail by 3 s, and covering turned 5.3 s into 2.5.
A lower threshold would move this edge and not remove it, and only real machines could show how many sums it doubles. So it stays.
The tests hold 200 sites to 4 s, and 100 and 150 to the 8 s that any one failing node may add.

A sum can lag for days, while it waits for memory or for a lost upload. Heirs then asked twice a second for good: 1,190 questions in five minutes
on six nodes. So after 30 s without news, each pause is a quarter of the further quiet, and an upload or the close ends it.

It cannot help where a node keeps up until the close and is then slow to finish. A fresh sum and its result take about 6 s, which is as long as a node at half its speed needs.

## Where results are copied

Every node sends its 3 or 4 results of 53 MB in the same second, and each asked three peers for the least backlog. All of them still had none, so
the choice was random, and the unluckiest of 64 takes about nine. Each node now sends to the one that is equally far along a ring, unless that one is lighter than itself.
The first ring was of the sender's candidates, which leave out its own zone. Where a zone's names sort together, all its nodes then chose the same
partner. The ring is now of all fit nodes, zone by zone, and the step is at least the widest zone.
With one partner a node, the copies still took 0.6 to 2.5 s, and up to 4.4 s where the partner's host was starving it: all four results shared that one path.
So each result now goes one step further along the ring. On the same 64 machines, the publish then followed the last upload's last byte after 4.1 and 4.2 s, where it took 7.1, 7.0 and 8.5.
