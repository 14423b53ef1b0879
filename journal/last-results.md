# The last sums and results

Two rounds on 64 servers had a tail after the close, for different reasons.

| Round | The median node | The last | Why |
|---|---|---|---|
| Rounded, seconds after the close | Results at 1.9 | 6.8 | 65% of its cores were stolen. It had its sums at 0.4 s, so nothing had trailed. |
| Lossless, seconds from the start | Sums at 71 | 93.5 | Three healthy nodes had spent their cores on uploads, and had three quarters of their sums left at the close. Half of all cores idled. |

[Repeats](repeating.md) helped in neither. In the second only two began, since a node judges a repeat's cost by its own sums, and those had taken 60 s beside the uploads.
A repeat also relieves no owner, which adds each upload to all its shards in turn.

## Options

| Option | Outcome |
|---|---|
| Hand a closed sum to an idle node | Not built. A node is seen to be late only once the others have finished, at 1.9 s. It must then send four sums of 134 MB with a third of its cores, while its threads change them. By estimate that ends near 4.8 s. |
| Repeat sooner once few results are missing | Built, and deleted. The repeats began 0.5 s earlier and still lost: 5.29 s either way in the simulator. |
| **Compare efforts, and repeat a slow node's sums before the close** | Shipped, for the first round. |
| An idle node begins a shard again, and its owner drops it | On those servers a lone lossless shard took 12 s, so the round would end near 80 s, by estimate. It is what a move falls back on. |
| An idle node adds the last uploads, and sends its part back | Not built. The order of the additions would depend on timing, and so would the bytes. |
| **An open sum moves, with all its state** | Shipped, for the second. |
| A degraded node's heirs fetch its sums | Not built. They would all come over one link that may be the slow thing, while beginning again is spread over many nodes. |

## A node that keeps up and is slow

The uploads set the pace of the sums, which hides a slow node. The time that its sums take does not hide it. Its heirs ask for that, and compare it with their own for the same uploads.

Seconds from the close to the publish, on 8 simulated nodes with the sums and the finishing of the full size. The uploads were spread over 30 s. Each is one seed.

| One node is left | Before | After |
|---|---|---|
| All its cores | 2.0 | 2.1 |
| 35%, from the start | 5.8 | 2.3 |
| 35%, from 20 s | 5.8 | 2.3 |
| 22%, from the start | 7.0 | 2.7 |
| 35%, from the close | 5.3 | 5.3 |

A node that slows down only at the close still costs 3 s. In a healthy round on 64 servers, four quick nodes each repeated one shard of a node that was only busy with uploads.

## Moving open sums

A sum moves between two steps, as its stacks, its float64 sums and its outline. The taker checks a hash, the shapes, the release and the uploads that it is made of, and otherwise begins from nothing.
The owner decides what to give, since only it knows what it has promised to others. It goes on until the taker has memory and asks for the bytes.

Seconds until the publish, in a simulated rush on 8 nodes. The digests were the same in each pair.

| Nodes | Before | After |
|---|---|---|
| Alike | 20.1 | 20.1 |
| Three at 50, 70 and 85%, lossless | 29.8 | 22.9 |
| The same, rounded | 33.3 | 25.7 |

Seconds from the close to the publish on real processes, from `benchmarks/slow_merger.py` with 6 nodes of 4 cores and 21 matrices of 4096 x 4096:

| Load | One node runs for | Before | After |
|---|---|---|---|
| A lossless rush of 300 sites of rank 64, one run | All the time | 24.4 | 24.3 |
| The same | 60% | 32.7 | 24.2 |
| 130 such sites, three runs in turn | 60% | 15.7, 17.2, 16.0 | 12.7, 12.0, 11.1 |
| 200 rounded uploads of rank 64, spread over 10 s | 40% | 3.3, 2.2, 3.4 | 4.0, 1.8, 1.8 |

In the last two rows, "before" is the same commit with moves and the comparing of efforts switched off. The last row shows no sure gain, and the host was busy in its first pair.
Its slow node trailed or stepped aside in every run, so its shards were repeated either way. Only the simulator has shown the node that keeps up.

On 64 servers the last lossless sum came 12 s after the median one, where it had been 22. Nine of those 12 were the second mistake below.
With that mended, half, 90% and all had their sums at 69.8, 71.5 and 73.6 s, against 65.8, 76.8 and 84.2 for 0.10.1 on the same machines. That round had other changes too.

What we got wrong:

- **A wave can take 20 s on a slow node,** and takers gave up waiting for its end. Waves are now added in steps.
- **A taker offered shards on while their sums were arriving,** since such a job seemed to have all its work left. That cut the move, and both ends began from nothing. The simulator had not shown it, as its takers had recorded all their results, and so were asked by nobody.
- **Steps of 1 s seem to have starved busy nodes.** Some had added 14 uploads after 13 s. A step also waits for turns of the loop, which makes the speed seem low and the next step smaller. We did not trace that. Steps are now 5 s while the round is open, and have at least 16 uploads.
- **A backlog in a rounded rush passes by itself.** About 30 shards moved in a healthy round, and left some nodes five to finish. Such a backlog now moves shards only to nodes that have less than an even share.

With a patch that moves sums at every chance, 238 seeds of combined faults moved 2,088 of them and broke no promise. One seed logged an error of a node that stepped aside while it compared efforts, which is mended.

## Downloads

| Suspect | Finding |
|---|---|
| A slow node | Sites left a request only if it was 4 times slower than usual. Now it is 2. See the table below. |
| Cold caches | Not seen. On 64 servers 99% of the downloads began within 0.9 s of the publish, and a rounded round's first 2 s moved over 14 GB a second. |
| Third copies | During the downloads the nodes wrote 8 GB in a rounded round and 10 GB in a lossless one, beside 59 GB to sites. That is about 0.8 s of the links, and mostly came in the second half. They stay, since a deferred version is nothing but its uploads. |
| The fold | No node had ended its folds before the last download ended. Nodes that had served their sites began to read for them, about 10 GB by the nodes' counters. |

Seconds for 372 simulated clinics to fetch 28 MB from 12 nodes: 90% of them, and 99%.

| One node's link | At 4 times | At 2 times | And judged without first waiting for an idle lane |
|---|---|---|---|
| Whole | 4.2, 4.3 | 4.2, 4.3 | 4.2, 4.3 |
| Half | 4.9, 5.1 | 4.4, 5.0 | 4.6, 5.1 |
| A third | 6.7, 6.9 | 5.1, 5.3 | 4.5, 5.3 |
| A fifth | 5.8, 7.8 | 5.0, 5.4 | 4.5, 5.4 |

The last column gained nothing in the slowest 1%, so it was dropped.

## What is left

- A node that steps aside for a minute and returns goes on with its sums, while its heirs are further. One of the two works in vain.
- Sums that a node is sending count against its memory only while their job has other shards.
- A fold is repeated only if its node stands still. A slow node that keeps recording folds keeps them all.
- A node that has taken shards and recorded its own is asked by no third node, so those shards move again only to their first owner.
