# What a node spends beside arithmetic

## The problem

A full-size node spent 193 CPU s on a lossless round, of which about 40 went to taking in slow uploads and their copies. Downloads took
14 s where the links need 8.5, the round made 29,000 ledger writes, and a round of 10,000 sites at one node never ended.

All figures here are from one shared machine of 32 cores, at load averages of 20 to 120. Trust counts and the ratios between runs that
were side by side. Nothing here was measured by itself at full size.

## Slow uploads

Thirty clinics send 0.76 GB to one of three TLS nodes ([the load](code/slow_senders.py)). Each cell is the CPU time of those threads in all
nodes, and how often they were put on a core, from `schedstat`. The three rows ran side by side.

| Arriving 32 KiB at a time, two runs | Loop | Pumps | Wake-ups of the disk threads |
|---|---|---|---|
| Before | 6.2, 5.2 s; 25,000, 23,000 | 6.2, 4.9 s; 57,000, 44,000 | 11,600, 8,500 |
| The kernel gathers 448 KiB (`SO_RCVLOWAT`) | 3.7, 3.4 s; 11,000, 10,000 | 3.3, 2.9 s; 14,000, 12,000 | 7,200, 5,300 |
| That, and the copy is sent from memory | 3.8, 3.6 s; 12,000, 12,000 | 4.0, 3.2 s; 16,000, 13,000 | 5,100, 4,700 |

| 256 KiB at a time, as the benchmark's paced sites send; one run | Loop | Pumps | Wake-ups of the disk threads |
|---|---|---|---|
| Before | 5.9 s; 20,000 | 5.5 s; 26,000 | 15,000 |
| Gathering | 5.6 s; 18,000 | 4.7 s; 18,000 | 13,600 |
| Both | 4.9 s; 15,000 | 4.6 s; 19,000 | 10,700 |

So gathering takes 40% off the loop and the pumps for small packets, and the benchmark, whose sites send in bursts, sees about 15%.
Sending the copy from memory saves a trip to a thread for each step. Its gain in CPU time is within the noise. In a rush, with 200 sites on
three nodes, gathering made no clear difference: 8.2 and 9.5 CPU s a node against 9.2 and 9.5.

The mark never exceeds what is still to come, less one TLS record, so the last byte wakes the node at once. It falls to 1 at the body's end,
for the next request, and after 0.25 s, so the limit on idle senders sees what it saw before. It is set from Python, on any transport.

Not built: gathering in the pump, which would be more C and would still wake the pump for each packet; and writing chunks without joining them,
which trades a copy for more handoffs of the interpreter's lock.

**Left open.** The disk threads took 1.3 to 14.5 s for the same work, from run to run. We suspect fresh pages in the page cache, and did not
profile a slow run. A blob is let go from that cache only after its commit, so slow uploads that grow together can hold more than the 1 GiB
that is meant.

## Downloads

| Idea | Finding | Outcome |
|---|---|---|
| Fetch each result as it is recorded, once the node makes none itself | Simulated rush of 48 sites on 12 nodes, four rounds: 0.4 to 0.5 s from the publish to the last site, against 0.6 to 0.7 s. The publish is no later. On clinic links with 8 nodes there is no difference. | Shipped |
| AES-128 in place of AES-256 | 2.1 to 2.3 GB/s against 1.9 to 2.3, by `openssl speed` on a busy core | Left |
| Fewer copies in `wire/` | Of the pumps' time, 47% is TLS, 38% the kernel, 8% libc and 6% copies. Records already have TLS's largest size. | Left |
| Deal the sites' lanes evenly | See below | Left |

We took the busiest node's 1.4 times the mean for a fault of the random choice of nodes. A [fluid model](code/lanes.py) of the full size says otherwise:

| p99; the busiest node over the mean | Equal nodes | Links within 40% of each other |
|---|---|---|
| Lanes drawn at random (shipped) | 9.6 s; 1.10 | 11.0 s; 1.36 |
| Dealt evenly | 8.9 s; 1.02 | 10.9 s; 1.30 |
| Drawn, with requests of 1 MB in place of 4 | 9.5 s; 1.05 | 11.0 s; 1.37 |

Lanes already move work to the faster nodes, so unequal nodes give such a figure, and an even deal would gain 0.7 s at most. The rest of the 14 s is not traced.

## Ledger writes

Each poll made a write as it began, to show that the node's view is current. The answer only needs some write that began after the request.
So a waiting site's poll now makes one as it ends, unless another has been made meanwhile, and its token is checked again after that.
A node then writes about once in 8 s, however many sites wait. Once the round is closed it writes at once, so the news of the publish waits for nothing.

| Simulated | Before | After |
|---|---|---|
| `beat` writes, for 20 sites that wait 40 s at one node | 101 | 10 at most |
| All writes of a round of 120 sites on 8 nodes, clinic links | 849 | 428 |

Answering from the lease's renewal, with no write, was not tried: some releases of etcd answer reads with stale data.

## malloc and fresh pages

`malloc` was about 1% of the nodes' time in a profile of 90 clinics, most of it for reads, of which there are now fewer. Fresh pages cost more:
3.9 of 18.3 CPU s in a round of 8 matrices of 4096 on two nodes, nearly all for sums and results. Arrays over 32 MiB are mapped anew each time.

| One run each | CPU a node, rounds 2 and 3 | Peak memory, rounds 2 and 3 |
|---|---|---|
| As shipped | 9.5, 9.4 s | 2.35, 2.35 GB |
| Everything from the heap, which is never trimmed (`M_MMAP_MAX` 0) | 13.1, 8.1 s | 2.37, 2.60 GB |

It lost. It saves about 1.3 s a node once the heap has grown, but the heap fragments past the memory plan, and an idle node keeps its peak.

## Crowds

With 10,000 sites at one node, about 530 uploads were accepted in 100 s, and the node grew to 2.8 GB. Each of 7,500 queued uploads probed the node every
few seconds, and those past the limit on open files came back every second. Late probes made sites drop their places and connect again. Removing a
place from the queue also took time in proportion to its length.

| `bench --width 128 --ledger etcd --rounds 1 --pulls 0` | Uploads a second, of 10,000 sites | Turnaround, 1,000 and 10,000 sites |
|---|---|---|
| Before | 5 | 26 s; stopped |
| A queue of 512, and `Retry-After` spaced at 250 a second, within the site's patience | 15 to 29 | stopped |
| Spaced at 150, past the patience, and polls of up to 25 s | 28 | 25 s; cut off at 400 s |
| A queue of 256, and a pause by the number of distinct sites on each route (shipped) | 27 | 24.5 s; 425 s |

The last change is not for speed. With numbered turns, one site that asked without pause could have sent all the others away for two minutes.

**The target of 11 times is missed.** The time grows 17 times and the node's CPU time 15.5 times; the machine's load doubled during the longer run.
The node is bound by its interpreter, at about 1 ms a request here. It answered 17 requests of waiting sites for each upload: 96,000 polls,
51,000 refusals and 27,000 probes. Their rate is now bounded, at about 650 a second, so a quieter machine should come closer. Longer polls
would meet proxies' timeouts and hide a paused node for longer. A poll that is kept alive by a byte now and then is untried.

From 400 to 4,000 matrices, `benchmarks/flow.py matrices` grew from 4.0 to 39.8 s, and from 11.8 to 125 CPU s, so nothing was changed for it.
