# A node that is slowed to a tenth

## The problem

With 2,000 simulated sites, a node that was slowed to a tenth during the uploads added 118 s on clinic links and 23 s in a rush. One that was
simply lost added 8 and 3. We [blamed the exemption for busy nodes](links.md), which had just been added, and took no trace.

A trace, with the fault 8 s into a round on clinic links, showed the node stepping aside only after 28.5 s. It had three causes, and the exemption was none of them.

| What the trace showed | Why it mattered |
|---|---|
| The node's probes of its peers timed out. | With no peers' figures it was not slower than they, and the count of slow ticks began again. |
| Its loop had 1,000 callbacks queued, and took half a second for a turn. | A "tick" waited for a timer, a thread and a poll, each for some turns. It first saw its cores at a tenth 4 s after the fault. |
| It lost its lease twice. | A node that the ledger did not list as fit could not be slow, so the count began again there too. |

Reading the rule showed a fourth. Peers that have finished their work time no probes, so the last node to be busy had nothing to compare with.

## What we changed

Seconds from the fault, in a first round of 2,000 sites on clinic links, one run each. The first row is of a second round.

| Code | The node steps aside | The ledger says so | Added |
|---|---|---|---|
| Before | 28.5 | | 32 |
| The verdict is given each tick, apart from the poll, by what the peers last said. A peer's load counts as soon as it has come, and a probe that is still arriving counts with its age. | 5.4 | 6.8 | 3.1 |
| And a tick is one callback, with the millisecond of products on the loop | not recorded | 4.3 | 1.0 |

The count stays a count of three ticks. A span of time would let one stall of the process pass for a second of being slow.

## Keeping healthy nodes in

A quicker verdict is also quicker to be wrong, and [13 of 64 healthy nodes](links.md) once stepped aside together. So four things lean the other way.

- **A silent peer says nothing of this node's link.** Our first plan was to time every probe by its age. When a third of the nodes die, two in five polls
  include two dead peers, and healthy nodes would have seemed slow. Only an answer that has begun counts, and the quicker half decides.
- **Stolen time counts as work.** A node whose host takes half its CPU shows half the use of its peers, which was just where the excuse ended.
- **The limit of one in sixteen holds afterwards too.** Each node checked it before it stepped aside, so any number could do so in the same moment. Now the
  ledger's order decides, and the later ones come back.
- **A suspect node probes again at once.** On real processes we saw one poll of 0.72 s stand as the latest for three ticks. That node was slow, but a hiccup would have looked the same.

We did not lower the 0.2 s below which a delay is ignored. A tenth of the link with only five transfers on it delays a probe by 0.1 s, and is never noticed. In a rush of 60 sites
that added 5.5 to 8.6 s over six seeds, until idle nodes repeated its results. But healthy processes on a shared machine showed 0.12 to 0.14 s for ticks on end.

On one machine with five real nodes, we stopped one for 90 ms in every 100. It stepped aside about 3 and 3.5 s after it had work, and once about 7 s, and no other node did.

## The sites at a node that falls silent

A paused node added 10.3 s on clinic links. An upload of rank 64 needs its link for the whole round, so each second that it stands still is added. It spent 2.5 s filling
socket buffers, 2.5 s in silence, and 2.5 s waiting for the site's probe. The ledger knew after 3.5 s.

| Option | Outcome |
|---|---|
| A shorter wait for the probe | Not tried. Healthy nodes have answered 2.4 s late, and every site that leaves one adds to the load. |
| Ask another node whenever an upload stalls | Not built. At a saturated node nearly all stall, so 2,000 sites would ask. |
| Ask another node once the probe is 0.5 s late | Shipped. With 20 sites of rank 64, a pause adds 6.3 s where it added 8.1. |

A site that waits for the next version at a silent node still takes up to 10.5 s to leave it. That is most of what a fault just after the close adds to a small round.

## A throttled node on real machines

On 64 machines we stopped one node for 90 ms in every 100, from 12 s into a round. It [added 22 s](cluster-wait.md#faults-at-this-size), where the simulator had said 5 to 8.5.
The simulated node could see that its cores were slow. The real one timed them by a thread's own clock, which stands still with the thread.

We repeated it with five real nodes of four cores on one busy machine: 312 sites, 224 matrices of 2048 x 2048 and half of a clinic's link, so that each node takes in what a
full-size one does. Healthy rounds took 34.6 to 37.0 s. Seconds from the fault, one run each:

| Code | The node knows | Its sites have left | They send again | Added |
|---|---|---|---|---|
| Before | 4.7 | not traced | 7.4 to 9.8 | 10.9 |
| A thread times a core by the wall's clock, and the loop gives the verdict. A resume no longer waits for the slow node's answer. | 7.3; 8.4 | 11.3 in the second | 10.5; 11.5 | 13.7; 12.8 |
| **The thread gives the verdict too, and shuts the uploads' sockets down** | 2.0 | 2.0 | 2.7 | **3.3** |
| The same, while the machine's load was 27 and the round's sites queued for 12 s to code | 3.3 | 3.3 | 7.5 | about 15, with no healthy round to compare |

The second row was our first guess, and gained nothing. Its trace showed the timings done 2.2 s after the fault, and then a single turn of the loop that took 4 s.
A node at a tenth is offered four times what its loop can do, so every turn finds everything ready. The verdict waited two turns, and the eviction three more. Nothing that must be quick
can go through that loop. In the last row the sites left in time, and the other nodes, which shared the machine, took 4 s to answer them.

| Other ways to see it | Why not |
|---|---|
| How late the loop's timers fire | A busy loop's are as late, and a period that divides the tick hides it. |
| CPU time against the threads that have work | Threads that wait for the interpreter's lock look the same, more so on many cores. |
| The kernel's count of time spent waiting for a core | It misses a stopped process. |
| Time a core in every tick | 6% of a core. So it is done only while the node has work and uses under 3/16 of its cores, and then every 2 s. |

A timing is 30 ms of products. A shorter one fits into one of the node's turns on the core, and finds nothing wrong.

A site that resumes asks how much of its upload is stored, and that node asks all others. It waited 2 s for the slow one, twice. It now goes on 0.2 s after it has found a start,
which also helps while a dead node still has its lease. That took the step from 2.7 s or more to 0.25.

[Nine machines](faults-on-nine-machines.md) later showed that the watch itself still began on the loop.

## What is left

With the changes above, the simulated cases at the peak on clinic links added 6.4 to 8.0 s on one seed. [Three seeds](faults-on-nine-machines.md#what-the-probes-cost-a-crowd) spread more widely. The rest of this section is from before them.

With 2,000 sites, every case in a rush added under 6 s. On clinic links three cases at the peak missed the goal of 8 s: slowed added 9.7, lost 8.8 and paused 8.3.
Lost had added 7.8, before the simulator charged for requests and the retries were bounded; we did not trace the difference. A first round hides this, since it is 6 s slower when healthy.

We traced the uploads of rank 64 with 400 sites on a fifth of the nodes' links. The site left a lost node 3 s after the fault. But it had sent 8 MB, and the second holder had only 2:
a saturated node is that far behind, and in a healthy round it catches up later. So finding the fault costs 3 s, and sending those bytes again 2.5 s. The site then waited 1.2 to 2 s more while its new node
fetched the start. It is now invited at once, which gained 0.5 s there. With 2,000 sites, and other changes
since, the three then added 8.5, 9.0 and 9.3, so one run each shows no gain. A slowed node also holds up each resume by about 0.9 s, because it is asked for its start until the ledger calls it degraded.
Untried: letting the largest uploads and their copies go first on a saturated link, so that less of them is in buffers.

## Tests that could not fail

Four of the five slow cases passed with the detection off, because 60 sites gave a slow node too little to do. They now have 20 sites of rank 64 and 48 matrices, and the same limits.
Without the detection they add 13 to 20 s, and with it under 2 s. Switching each mechanism off found two more things.

- Ninety slow senders did as well without the window's growth. A node's first burst was given all its memory until the first tick, so the window had never been asked. It now begins at 40 there too.
- The check that a rush loads all nodes alike passes without choosing the least loaded holder: the busiest took 1.05 times the mean, against 1.17 with it, on one seed of six alike nodes.
  What it really guards is the sites' random order of nodes. The choice of holder has no scenario of its own.

The slow disk's control once failed: without the detection it added 9.2 s, under the limit of 10. Covering had come since, and does part of the same job. Over four seeds it
added 9.3 to 14.8 s without the detection, 11.5 to 16.1 without both, and under 1.7 with the detection alone. The case must now also keep its limit without covering, and the control has neither.

`spread` took two rounds of 2,000 sites for each case. It now forks the process at each fault. Our first forks added up to 5 s too much, because a client that sees a new
process id starts afresh and forgets which nodes are down. The two later rows of the table above have that flaw.
