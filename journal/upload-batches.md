# Uploads in batches

## The problem

With tiny matrices, an upload cost 0.6.0's nodes 15 to 23 ms of CPU on 4 nodes and 99 ms on 24. Its hash and products take 0.03 ms.
Each upload had its own request to a peer, five trips to threads and a ledger write, which woke every node. Its third copy then had the same again.

All figures are single runs on a shared machine of 32 cores, at loads of 30 to 100, with every merge checked. The same code gave 6.1 to 9.3 ms at different times and sizes,
and the load processes were a limit too. Trust the counts more than the milliseconds.

## What each change gains

Each row adds one change to the row above. 2,000 sites on 4 nodes, for each upload:

| | Nodes' ms until the close | With the enrolment, pull and third copy | etcd's ms | Revisions | Keys written |
|---|---|---|---|---|---|
| Before | 11.2 | 19.9 | 6.9 | 2.10 | 6.2 |
| Writes that wait together share a transaction | 10.0 | 19.1 | 4.8 | 0.82 | 5.1 |
| A gateway checks, stores and copies a batch | 6.3 | 15.1 | 4.6 | 0.76 | 5.0 |
| Third copies go in batches | 6.5 | 10.5 | 2.8 | 0.15 | 4.2 |
| All that follows below | 6.6 | 10.3 | 2.7 | 0.15 | 4.4 |

Each key written is one event on every node. We counted them with etcd's `etcd_mvcc_put_total`. One is the site's enrolment, and the others are the entry, the holders,
the third holder and a share of the stretch. An upload with a training's id writes one more.

| | ms on a node that only watches, 3,000 sites | Nodes' ms until the close, 24 nodes and 24 matrices |
|---|---|---|
| Before | 0.97 | 41.1 |
| The three changes above | 0.32 | |
| The watch gathers for 50 ms in a rush, with its socket unread | 0.24 | |
| The note is appended to | 0.21, with the next row's changes | 32.7 |
| Slices come from memory, in larger waves that are sized once | | 20.0 |

The last row cut the requests for slices from 1.23 to 0.55 an upload. We did not time its three parts apart.

Nodes this quick ran out of uploads while thousands of sites stayed away, and batches fell from 17 to 6. A refused site tries three nodes, and each books its return.
So a node that is batching now books three sites for each place. Each pair ran side by side:

| 4 nodes | Booked once: the uploads; ms each | Three times |
|---|---|---|
| 8,000 sites | 26.0 s; 7.3 | 17.0 s; 6.6, with 3.3 refusals an upload in place of 2.0 |
| 10,000 sites | 23.6 s; 6.4 | 18.6 s; 5.6 |
| 5,000 sites with TLS | 45.7 s; 27.6 | 34.0 s; 19.6 |

Only the second pair had the final form. The others tripled every booking. All other figures here are from before this change.

| Goal | Wanted | Reached |
|---|---|---|
| `nodes-4` | 5 ms | 5.6 ms. Before the last change 6.1 here, and 9.1 on a quiet AMD EPYC. |
| `nodes-24` | 15 ms | 20.0 and 17.3 ms |
| `bystander` | 0.15 ms | 0.21 ms |
| `third-copy`, 1,000 and 3,000 sites | 14 ms | Lost in the noise: 0.5 and -0.6 ms |
| `sites-50000` | 100 s | 308 s, at 12.4 ms an upload. The four load processes were behind for 174 s of it. |

## What is left

`perf` gives the interpreter 63% of a node's time and the kernel 15%. The profile is flat, and its largest part is the sites' own HTTP: connections, the upload's request,
a poll, and about two refusals for each upload while a crowd waits. Checking and decoding the records are a tenth. Even without a crowd a site takes about 6 ms of the loops
for its whole round. For 50,000 sites that is 75 s of four loops, and at 20,000 the crowd had already raised it by half. The goal needs the sites' requests served outside Python, or more nodes.

Nothing is batched at a gateway that gets under four small uploads a second, nor for uploads over 128 KiB. The national target is such a case. There an upload still makes
two revisions and five or six events, and only the watch, the note and the quicker search for missing copies help. We did not run 96 nodes.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| A round's form in the ledger | A log of batches in partitions, with preferred nodes that collect; the same keys, in shared transactions | The same keys. Applying an upload's three events takes a node 40 µs, so the wake-ups were the cost and not the events. No rule, backup or recovery had to change. The log was not built. |
| What every node watches | Only what a merger needs; everything | Everything. Decoding the values is a twentieth of those 40 µs, and a fact outside the watch would be in no node's note. |
| Files | A segment for each batch; a file for each upload | Files, with one sync of the folder for a batch. Creating and syncing them is 3.5% of a node's CPU. Segments would need their own repair, scrub and deletion. |
| The order of a sum | Any; the ledger's | The ledger's. Reading slices makes 0.04 requests an upload on 4 nodes. We built no other order. |
| Who holds a small upload | Any peer; one partner for the round | The partner. The third holder then follows from the first two, so batches stay full at any number of nodes: 0.05 requests for a second copy and 0.04 for a third, on 24 nodes. |
| A lone small upload | Waits for company; is streamed at once | Streamed. A small federation waits for nothing, and the fault tests go on covering the path that real uploads take. |
| A shared transaction fails a guard | Nested transactions; halving it; all look again | All look again, which takes one shared barrier and no change to the ledger's contract. The fourth try goes alone, so none can starve another. |

## Wrong guesses

- We expected the syncs to be the floor, and meant to move a batch's writes to a worker process. `perf` showed that there was little to gain.
- Booking refused sites at 1.25 times a node's rate, in place of twice, saved no refusals (2.07 an upload against 1.83). Nodes idled, batches shrank, and an upload cost 9.0 ms against 7.7.
- With a queue of 4,096 uploads the refusals ended, and 2.9 probes an upload took their place: 7.3 ms.
- Larger waves and slices from memory at first gained nothing (27.4 ms against 28.4). A merger sized the whole gathering wave sixteen times a second, which grew with the wave.

## Tests that changed

| Test | Change | Why |
|---|---|---|
| `test_covered.py`, the three cases of `after_record` | The merger records one shard at a time until it fails | Its records landed in two transactions, so no shard was left to contest and the test's own check of that failed. |
| The planted bug `no_duplicate_check` | The second entry gets a key of its own, and only while the round is open | Nodes could disagree on the receipts and stall before the checker saw anything. It then passed ten times of ten under load. |
| The simulated watch | Gives all that has come at once | A socket does so, and the mirror now leaves it unread for a moment. |

`every_upload_in_a_batch` sends all of a fault run's uploads the new way. 80 simulated seeds passed with it.
