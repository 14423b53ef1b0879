# One flow policy

## The problem

Pacing had grown incident by incident ([rush](rush.md), [full size](full-size.md)) to about twenty mechanisms with eight tests of
"slow", several of them inside the function that accepts an upload. Three things showed that this had stopped working. Ninety senders of
20 Mbit/s at one node took 2.2 to 3.1 times what their links need, because an upload counted as held back by its own link only while the
node took in under 100 MB/s. A model of 4,096 matrices did not publish in two minutes. And 200 idle models cost over a core.

Figures marked *simulated* are from 8 nodes, 160 sites and 56 matrices of 4096 x 4096, one seed each, before the simulator's costs were
calibrated. Those from one machine were taken at a load average of 30 to 70 on 32 cores.

## Admission

A node cannot see whether its senders or itself are the limit. At 31 uploads a node, a rush gives each 5 MB/s and a clinic's link 2.4.

| Option | Outcome |
|---|---|
| A fixed rate below which a stream is "slow" | 0.3.0's way. It cannot tell those two apart. |
| A quota of bytes for each node, from the last round | Not built. It needs a true capacity, where a queue corrects itself. |
| Let all in, and pause some when saturated | Not built. A paused upload cannot move to a quicker node for free. |
| A window that begins at all the memory, and narrows by experience | Built first, and **collapsed**; see below. |
| A window that begins at 40, doubles while intake grows, and heeds queueing delay | Shipped. |

**The collapse.** We reasoned that too few streams cost a clinic a factor of three and too many cost a rush a tenth, so we began wide.
It passed a fluid model and the simulator. On eight machines a rush then took 377 s against a floor of 31, and nodes lost their leases.
There were three causes, and each hid the next.

| Change | That rush's uploads took |
|---|---|
| None | 337 s |
| Decode and check on one thread a core. They had run on the disk's 48 threads, which left the loop a 49th of the interpreter. And budget twins by rate. | not timed; the round took 124 s, with no lease lost |
| Begin at 40, and take queueing delay as the sign of saturation | 72 s, at a floor of 6 streams |
| A floor of 12 | 69 s, and 98 s for the round |
| Release 0.3.0 on the same machines within minutes | 59 s with nothing to decode, and 152 s for the round |

The machines were not the same throughout. Between the first row and the rest the cluster around them grew from 40 to 160, and their tunnels
came to take 1.4 of 4 cores at 150 MB/s. We spent ten minutes on niceness, the allocator and the interpreter's lock before we ran 0.3.0 beside it
and saw that it was as slow. Run the control first.

The flaw in the rule was that it judged by intake alone. Intake below its best was taken for room, so an overloaded node, whose intake
falls, doubled its window. Delay has no such ambiguity. The probe that each node times anyway crosses its link and waits for its loop.

Backing off at the first 50 ms of delay was too much the other way. A busy loop turns 20 times a second, a stream needs six turns for each
2 MiB, and so six streams could not fill the node. The window now holds from 50 ms, shrinks from 500 ms, and never goes below twelve.

Two smaller lessons came from the fluid model in `tests/flow`. Uploads of one rank begin and end together, so one low tick must not count as room. And
a window that met the intake of an earlier rush stopped at 84 of 90 slow senders, and the last six waited a whole upload: 42 s against 24.

Holding the window still under delay kept slow senders out of a node that was slow for other reasons: 1.8 times their links' need. It now goes on trying,
by half as much. And it goes below 40 only for senders that it has seen to be fast, since bursts of decoding had narrowed it on clinic links.
Where the node really is the limit, slow senders still queue: with three nodes and all ninety senders on the same four cores, they took 2.1 times.

The price of beginning at 40 is that with 16 nodes for 2,000 clinics the smallest uploads wait for two doublings, about 1.5 s. The largest go first.

## Capacity

Peak throughput will not do as a capacity. A node that is given less then shows less, and is given less again. So a node reports two figures
that do not depend on its share: a millisecond of products, timed twice a second while it works, and its intake while uploads had to wait.
Weights are written into the round at each publish, so no sum moves while it is open.

A node of half the speed, simulated with 250 sites and 28 matrices: 8.4 s in the first round, then 7.4 and 6.9 as it learnt, against 5.5 without it.

## Slow nodes

0.3.0 sampled the speed of whatever transfers there were. On clinic links there are none between the ranks' finishing times, and in a rush they
depend on who is asked. Now the request for a peer's load is padded to 256 KiB and timed, which also replaces the separate check of reach.

| Simulated fault, 1.5 s into a rush | Added without a verdict | With |
|---|---|---|
| A tenth of the link | 18.7 s | 3.9 s |
| A tenth of the cores, which no probe shows: the products are compared too | 14.1 s | 0.8 s |
| A tenth of link, cores and disk | 28.1 s | 3.0 s |
| The same on clinic links | 18.5 s | 1.5 s |

That held in the simulator and failed on 64 machines with rounded uploads, which are few bytes and much work. A node that was still merging answered its own
probes late and moved little, so 13 healthy nodes degraded themselves in one round, and each loaded the rest with its sums. Busy cores now excuse a late probe, and one node in
sixteen may be degraded where a quarter could. The next such round had none. [Slow nodes](slow-nodes.md) tells what this still missed.

## The loop's share of the interpreter

With rounded uploads on eight machines, probes took up to 2.4 s while a quarter of the cores were idle and the loop ran 30% of the time. It was waiting
for the interpreter, behind dozens of threads that each wanted it between two system calls. One round each, of 2,000 sites and 28 matrices:

| | Turnaround p99 | Uploads ended | CPU a node |
|---|---|---|---|
| 48 threads for the disk, and a switch interval of 0.5 ms | about 95 s to the last site; 73 s in an earlier run | 38 s; 32 s | 117 s in the earlier |
| Bytes move on 4 threads, and the 48 only wait | 65 s | 29 s | 121 s |
| And Python's own interval of 5 ms (shipped) | 63 s | 31 s | 100 s |
| The same with the syncs on those 4 threads too | 56 s | 26 s | 95 s |

These differ by little more than runs do. The short interval had been chosen for [one thread beside a busy one](precision.md), so we tried the stand-in as well, with 400 sites on one node,
in turns on three machines: 22.1, 19.8 and 13.0 s with the long interval against 24.4, 22.5 and 21.5. The pilot was the same or 6% slower.
Changing the threads' priorities or the allocator's arenas did nothing.

## Hedging

One rule replaced stalls, rival copies and crawling reads: time each step of 4 MiB, and count only the wait for the peer. The first budget was a share
of the transfers in flight, and it ran away on real machines. A twin of a batch of slices was up to 32 requests, each of which raised the budget. A peer
that lost was avoided, and twins against avoided peers were free, so an overloaded node soon avoided all. The budget is now a rate, a twin of a
batch is batches again, and being avoided counts only while few are. A lapsed lease no longer cancels a transfer that is moving.

## Many matrices, and idle models

| | 0.3.0 | Now |
|---|---|---|
| 4,096 matrices, close to publish | over 120 s | 23 s |
| 400 and 4,000 matrices, upload to publish | | 2.4 and 23.1 s |
| 200 idle models on three nodes | over 1 core | 0.19 |
| Ninety slow senders, over what their links need | 2.2 to 3.1 | 1.07 to 1.20 on a node alone, in six rounds on three idle machines |

We made three changes together and did not measure them apart: 16 results in flight instead of all, no look through all results in each `record`, and
signals for each model instead of polls. What is left is flat, at 17 ms of CPU a matrix, half of it in small array calls.

## Not built: merging uploads before they are accepted

When all sites finish training together, those of rank 64 end together too, with a fifth of the round's work. Their records arrive in matrix order, so a
merger could add most of them minutes earlier. It would then have to take back those that are never accepted, and its sums would no longer follow
the ledger's order, so two mergers would make different bytes. Real sites do not end together, and the gain is 2% of a lossless round on 64 nodes.

## A drain under steady uploads

Once third copies waited for a merge that is behind, a drain under nine uploads a second timed out after 90 s, in one run of the suite in three. The new node
still lacked 11 of the drained node's 67 blobs. Those copies waited for room like any other, and each new upload, with its two copies, went before them.
An admin waits for a drain, so its copies are now foreground work, and go first after those that lack a quorum.
