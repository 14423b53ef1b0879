# A line in place of refusals

## The problem

After [batching](upload-batches.md), a tiny upload still cost four nodes 8 to 10 ms, and 50,000 sites took 13 times as long as 10,000. With TLS, one node accepted 15,500 of 20,000 uploads in six minutes.
We had concluded that sites' requests must be served outside Python. That was wrong: most of the requests need not exist.

Unless a table says otherwise, figures are single runs on a shared Xeon of 32 cores, at loads of 70 to 100, with every merge checked. Trust counts more than milliseconds.

## Where the time went

We read each thread's `schedstat`, the kernel's count of accepted connections, and the nodes' counters of requests. For each of 10,000 uploads to 4 nodes, until the close:

| | Before | With the line | With all that follows, for 6,000 sites |
|---|---|---|---|
| Connections | 6.7 | 2.3 | 1.04 |
| Refusals; probes; polls that ended | 3.3; 1.2; 0.46 | 0.95; 0.29; 0.32 | 0.01; 0.02; 0.05 |
| The loops, ms; their wake-ups | 6.2; 22 | 3.6; 9 | 2.5; 8 |
| The pumps | 0.58; 29 | 0.29; 16 | 0.15; 9 |
| Writing and syncing | 1.1; 22 | 1.2; 26 | 0.44; 7 |
| Checking; summing; the rest, ms | 1.0; 0.54; 0.47 | 0.93; 0.49; 0.28 | 0.74; 0.45; 0.26 |
| **The nodes, ms** | **9.9** | **6.8** | **4.5** |
| The sites, ms | 6.4 | 2.4 | 1.4 |

A node's queue was short because each upload in it probes the node on a second connection. So the rest were refused, and each refusal closed a connection.

## The line

An upload that finds the queue full stays at the door, unparsed. The node sends it `102 Processing`, with the time within which it will speak again, and the client does not count that time as silence.

| Option | Outcome |
|---|---|
| More exact times of return | Not built. The node's pace is unknown when the rush comes, and every upload would still need two connections. |
| A long queue, with probes | [Tried before](upload-batches.md#wrong-guesses): 2.9 probes an upload took the refusals' place. |
| A held `GET` for a turn, like a held poll | Not built. It passes proxies, but adds a request to each upload, or a refusal and a connection. |
| `102` from the upload's handler | Not built. The first notice must leave within 2.5 s, and a handler costs four times what the door does. |
| **`102` from the door** | Shipped. |

- The client asks for it in `Connection`, which an HTTP proxy should not pass on, since some take an unknown 1xx for the answer. Sites behind one, and earlier clients, are refused as before, and come after the line.
- A notice every 2 s would be 6,000 a second at 12,500 sites, so the time grows with the line, to 18 s. A paused node keeps a long line for 23 s.
- Refusals also spread the load. A node now sends 128 from the end of its line away in each tick in which a peer has no queue, and all of them if it is degraded or has lost the ledger.
- Thousands passed the door in one turn, before any had reached the queue. Counting those on their way took the refusals from 0.95 to 0.01.

## The other changes

| Cause | Sign | Change |
|---|---|---|
| Each file of a batch made five system calls, and each handed the interpreter's lock on | 0.5 ms for a copy that takes the kernel 0.16 | One native call writes them all, starts their writeback, and then syncs each. In a loop of its own, the early writeback halves the sleeps. |
| Any change of a node's capacity made every merger walk all uploads | 2% of the lock at 10,000 sites, and 5% at 50,000 | Only a change of the reachable nodes does. |
| Each held poll had a timer, and woke a pump | 4% of the lock at 50,000 | Looks within a quarter of a second share a timer. |
| The window let in hundreds of tiny uploads, which then waited inside for so long that they probed | 0.42 probes an upload at 50,000 | Those beyond three batches count as queued. |
| A node answers polls far faster than it serves the fetches that follow | At 50,000, 5.4 connections for each site's download. But see the wrong guesses. | At most 800 polls a second hear the news. |
| A client took its own stall for the node's silence | With TLS, 15,000 handshakes were made and given up, and nothing was accepted for 40 s | A timer that is 0.5 s late proves nothing. Uploads then began within 20 s. |
| One streamed upload among 64 sent a request for slices to the files | 6% of the lock on 24 nodes | Each slice comes from memory if it is there. |
| A claim on a budget took a future, a queue and a generator even with room | 2.6% of the lock | It takes none of them. |

Guards became structs, and a short download's headers leave with its body. We did not time these changes one by one; the signs are what each could gain.

## What a handshake costs

A handshake took 5.2 ms at the node and 5.5 ms at the site, where we had assumed 1. We suspected the node's single heap. `perf` showed generic big-number code:
these machines' OpenSSL settings prefer P-384, for which OpenSSL 3.0 has no fast code. An X25519 exchange takes 0.05 ms in `openssl speed`.
The choice of groups is the operator's policy, so nodes and sites follow it, and all our figures with TLS include that cost. Resumed sessions would not help, since TLS 1.3 exchanges keys for them too.

## Where it stands

On a quiet VM of 32 AMD EPYC vCPUs, with `--full-checks 0`, so that only probes checked the merges. The first two rows ran in turns with adc52a0. The others are single runs, beside earlier figures from other days.

| | Before | Now | Goal |
|---|---|---|---|
| `nodes-4`, ms an upload | 11.4, 11.6, 11.5 | 6.9, 6.7, 6.7 | 5 |
| Its turnaround, s | 33.0, 36.0, 30.4 | 21.6, 21.2, 20.4 | |
| `nodes-24`, ms an upload | 28 | 23.4 | 15 |
| `bystander`, ms | 0.32 to 0.36 | 0.27 | 0.15 |
| `sites-50000`, s | 308, on the Xeon | 103 on the Xeon, with eight load processes in place of four. On the EPYC our time limit ended it during the downloads, after over 110. | 100 |
| `tls-20000`, until all are accepted | 15,500 in 360 s, on the Xeon | 185 s, which is 19 times `tls-2000`. This was before the sites had their own addresses. | 11 times |

**Every goal is still missed.**

- A node is bound by the interpreter's lock. Without TLS an upload now makes one request and one poll, and no function stands out. Checking and summing take 1.2 to 1.6 ms, much of it in small numpy calls. Checking a batch in a worker would free about a seventh of the lock, and is untried.
- On 24 nodes, every node applies every event, and reads and decodes its own record of each upload.
- With TLS the line works only while there are places: 12,500 with 20,000 open files. Each site beyond them comes back for its upload and for its poll, at 5 ms a handshake.
  The kernel's backlog then stays full, and an admin's calls time out. More files are untried, since that is our machines' hard limit.

## Wrong guesses

- Pacing the news did not end the collapse of 50,000 downloads. It ended once the benchmark's sites had their own addresses: the load had stalled, most likely in the kernel's search for a free port. We did not measure the pacing by itself.
- With TLS the pumps were two thirds idle, so we let [four times as many handshakes](code/more_handshakes.patch) begin in a turn. The pumps worked harder, but 20,000 uploads took 262 s on the Xeon, which is no gain. It is left out.

The simulated crowd with an outage, whose limit is about 161 s, failed on four drafts.

| Draft | Last site ready, s | Why |
|---|---|---|
| A node that had lost the ledger booked its line at its present pace | Far over; the publish alone took 151 | That pace was zero, so sites stayed away long after the outage. |
| Polls and the line shared one count of places, and the line moved on a timer of 20 ms | 176 | Newcomers took the places that finished uploads needed for their polls. |
| Every upload in a batch counted as queued | 176 | Batches could not fill. |
| News was paced by a steady timer | 165 | The timer ran even while callers waited. |
| Shipped, with the shared looks, and a poll without a place away for 1.1 times its share in place of 1.25 | 159 | It was 159 before too. |

## A slow node among three

A cluster of three lets no slow node step aside. We did not lift that: with two peers to compare with, one busy host could put a third of the cluster out of service.
A site that is told `round_closed` now prefers its next URL, so it misses one close and not all. Seed 308 already passed before this change, by its timing, so it shows nothing; `test_line.py` has the case.
The rule was [lifted later](bugs/slow-node-among-three.md).
