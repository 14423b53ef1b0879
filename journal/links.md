# The round on clinic links, at full size

## The problem

Every headline so far had the sites on the cluster's own network. A clinic has 100 Mbit/s down and 20 up, and there the cluster was a few seconds
of four minutes. Before changing any bytes we needed a benchmark in which each of 2,000 sites has such a link.

## Pacing

| Option | Outcome |
|---|---|
| A network namespace and a queue for each site | `benchmarks/clinic_link.sh` does it for four. It needs root and two processes a link, so not tried for 2,000. |
| A relay for each site | Not built. A load machine moves over 300 MB/s in the downloads, and a relay would copy it all again. |
| The kernel's pacing of a socket | Not built. It has no receiving side, and a site's four connections share one link. |
| The HTTP client's trace hooks, and one clock for each direction | Shipped. It costs a sleep for each block. |

Checked against real TCP between VMs, with 1,500-byte packets, BBR, 20 Mbit/s and 50 ms, one round each:

| Upload | Paced (round trips of 28, 47 and 75 ms) | Real TCP |
|---|---|---|
| 3.7 MB | 1.81 s | 1.95 s |
| 14.7 MB | 6.68 s | 6.49 s |
| 58.7 MB | 25.23 s | 25.27 s |

We lost the record of the same check for downloads. Paced, 66 MB took 5.7 to 5.8 s, or 91% of the link, where [real pulls over real TCP](full-size.md) used 87%.
A paced site reads slowly, but its socket's buffer still fills at once, so a node sees shorter requests than it would.

The synthetic sites code at 25.4 bits lossless and 3.2 within 0.1. Real training gave 23 to 25, and 2.1 to 3.0 at rank 64, so the benchmark does not flatter the coder.

## Against 0.3.0, on the same machines

64 nodes and 72 load machines, within 80 minutes. 0.3.0 had the new benchmark and nothing else; the new figures are from `e43e6b2`. After 0.3.0's
rushes we replaced one load machine, whose downloads took twice as long as the rest.

| Turnaround p99 | 0.3.0 | Lossless | Within 0.1 |
|---|---|---|---|
| Clinic links | 318, 342, 337 s | 196, 192, 191 s | 74, 82, 101 s |
| Their p50 | 272, 284, 291 s | 187, 186, 185 s | 71, 64, 87 s |
| What the links need | 242 s | 164 s | 27 s |
| Until the close | 199 to 200 s | 161 to 164 s | 39 to 70 s |
| Close to publish | 15, 25, 33 s | 12, 12, 13 s | 19, 13, 5 s |
| Publish to 99% held | 104 to 118 s | 17 to 20 s | 16 to 30 s |
| A rush | 183, 164 s | 115, 107, 110 s | |
| Its floor | 101 s | 42 s | |

So on clinic links it is 1.7 and 4.1 times as quick by the medians, and 1.5 times by the links alone. 0.3.0's downloads need 45 s of link, and took twice that because these machines
together carried only 17 GB/s. The smaller download is worth 38 s of link by itself, the lossless code 40 s, and the rounding 137 s more.

**The goals were 190 and 45 s, and both are missed.** The lossless round's 27 s over its links are 5 s before the close, mostly because a load machine
codes 28 sites' uploads in turn, 12 s of merging the uploads of rank 64, which all end together, and 10 s on the slowest load machine. The rush is
1.6 times as quick as before, against a goal of 2, and all of the gain comes after the close.

## What the cores allow within 0.1

*This diagnosis was wrong.* The cores were idle for 45% of the round; [the wait](cluster-wait.md) has the causes.

Rounded uploads bring a round's whole work in 19 s. A node has 3.7 TFLOP of products, which is 29 CPU s at its measured peak, and decodes 0.9 G values twice.
It spent 100 CPU s in all. The tunnel leaves about 3.3 cores, so an even cluster of these machines needs 30 s, and 4 s to finish and 12 to send: 46 s at best.
To do better takes quicker or more machines, cheaper products, or [merging before acceptance](flow.md), which would fill the first 6 s, in which most cores idle.

## What we tried at full size

One round each, unless it says otherwise. Rounds of the same code differ by 25 s, so only the mechanisms are sure.

| Code | Close | Turnaround p99 | What the counters showed |
|---|---|---|---|
| The first flow policy, on 8 nodes in a rush | 334 s | 377 s | [A collapse](flow.md) |
| Its mends, on 64 | 54 s, then 73 s | 86 s; the second has no record | 13 busy nodes took themselves for slow in the second round. Each one's matrices were summed again elsewhere, which made the next look slow. |
| No node may step aside, and the window is wide open | 59 s | 90 s | No better, which we had not expected. Uploads of 1.2 s took 11 s with 1.4 cores idle: the first ones on a node waited for it to fetch and decode 224 heads. |
| Heads are decoded after the publish; a busy node is never slow | 48 s | 82 s | Rank 64 took 25 s at the median instead of 35. The last uploads were on nodes that had lost half their CPU to their hosts. |
| The upload with most left is checked first; stolen time lowers a node's weight; third copies wait for the merge; the interpreter's default switch interval | 40, 39, 70 s | 74, 82, 101 s | Rank 64 took 23 s, and a node's CPU fell from 116 to 100 s. We did not measure the four apart, nor trace the third round. |

We first blamed the allocator's lock for the collapse, from a profile in which threads queued on it. They queued because hedging had multiplied the requests.
A weight cannot follow stolen time well, since the hosts starved other nodes in each round. In the
[simulator](simulator.md), a node that was slowed to a tenth during the uploads then took a minute to step aside, and added 118 s. We blamed the exemption for
busy nodes, without a trace. That was wrong: [its polls timed out](slow-nodes.md), and it took that for health.
