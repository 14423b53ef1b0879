# What a node does in a rush

All figures here are from one shared 32-core VM with a load average of 30 to 100, one run each. They guided the work.
The figures to quote are in `docs/performance.md`.

## The merge trailed the uploads by 7 s

On the stand-in with 8 nodes, the last upload was accepted after 11 s and the publish came 7 s later. We guessed the
disk, since intake ran near its synced rate. That was wrong: on tmpfs it was no faster (8.3 s to publish against 7.0).
Then we guessed the products, but they were under a tenth of a node's CPU. The interpreter was 38%, with a flat profile:
the cost was the number of requests, one for each upload and merger, each carrying half a megabyte.

| Change, with 1,000 sites | First upload to publish | Close to publish |
|---|---|---|
| One request for each slice | 9.7 s | 3.5 s |
| Slices of many uploads in one request (`store/slices.py`) | 7.6 s | 1.8 s |
| And a 24 MB budget for uploads, as an experiment | 7.5 s | 0.46 s |
| And 12 fast uploads at a time (shipped) | 7.0 s | 0.43 s |

Shared evenly, all uploads end together and the merge starts only then. A small budget fixes that, but would let a few
slow clinics block everyone. So an upload gives up its place as soon as one read keeps the node waiting for 0.2 s.
Taking uploads in turn made the waves of slices small again, so a wave now gathers for up to 0.25 s while the round is open.

That rule did not last on separate machines; see [the full size](full-size.md).

## TLS in Python

We feared that TLS on one event loop would cap a node. CPU seconds for each GB, on the loaded machine:

| Transport | Send | Receive | Send, no TLS | Receive, no TLS |
|---|---|---|---|---|
| uvloop | 1.45 | 1.90 | 0.64 | 0.98 |
| uvloop, malloc keeping its pages | 1.41 | 1.56 | 0.65 | 0.97 |
| aiofastnet | 1.32 | 1.51 | 0.69 | 0.87 |

Neither was worth a dependency or a call into glibc, and the kernel had no TLS of its own to try. Behind 200 MB/s
links, downloads ran at 1.07x their floor. At 480 MB/s the loop was the limit, which led to [native threads](sockets.md).

Pieces are served as views of the cache's memory. `sendfile` cannot be used under TLS, and a cache on disk would have
to be checked again on every read.

## A rush under TLS collapsed

Four nodes of four cores behind 480 MB/s links, 2,000 sites, 14 matrices of 4096 x 4096: the uploads took 102 s against
a floor of 23 s, and the round had not ended 70 s later. A node's event loop spent 80% of its time in libcrypto, much of
it on handshakes, at 3 ms each. Silent nodes made clients probe and reconnect, which made more handshakes.

| Change | The uploads took |
|---|---|
| None | 102 s |
| Accept a few connections each turn of the loop, drop those whose client has left, send no session tickets | not done after 90 s |
| And call an upload slow only if the loop had time to read it | 30 s |

So the handshakes were the symptom. A turn of the busy loop took longer than the 0.2 s after which an upload gives up
its fast place. All 500 were then let in, the turns grew longer still, peers and the ledger timed out, and finished
uploads were sent again. We did not measure the second change without the first.

## The second copy follows a file

Passing each chunk to the second holder as it arrives would tie the site's speed to that holder's, and a holder that
failed halfway could not be replaced. The copy reads the gateway's own growing file instead, for one more pass through
the page cache. Another holder is brought in on a stall, never for slowness: in a rush everything is slow, and hedging
on speed would double the load when it is highest.

## A slow node must notice by itself

A site cannot tell a slow node from its own slow link, and a node with a tenth of the link still renews its lease. So
each node compares its transfers with five peers'. It steps aside when its single transfers are four times slower than
theirs and its total is under a quarter of their peak. A busy node shows only the first.

The first version noticed after 7.6 s and still added 33 s to a round of 38 s (6 nodes, 200 MB/s links). Uploads left
it only at 2 MB boundaries, then fetched their starts back from it, and it went on serving downloads. It now sheds all
three at once. Making it notice sooner then made healthy nodes step aside twice in two rounds, each time on one old slow
sample, and those rounds took 46 and 49 s. It now needs three samples from the last 2 s, three times running.

## 10,000 sites

Ten times the sites took 12 to 16 times as long. We first blamed the check of each update's norm, which had fallen back
to decoding the head, and gave it a cheaper middle step. That took the rounds from 85 and 86 s to 78 and 61 s. Waiting
has a cost too: for 1,662 accepted uploads one node answered 8,119 liveness probes, 7,100 long polls and 5,399 "busy".
Longer waits between probes would cut that, and would add to the time that a paused node costs. We left them.

## Leases flap under overload

With 64 nodes on the one machine, a first round had 2,808 calls more than its 6,000 and took 14 s from close to publish;
the second had none and took 1 s. The load generator makes extra calls when it is asked to resend, which happens when no
holder has a lease. We did not keep the logs that would prove it. Resends and repairs now wait 4 s and 2 s after a
lease ends.
