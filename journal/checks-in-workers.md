# Checks in the workers

A worker process now hashes, decodes and judges each run of an upload's records, against heads in shared memory. One node of 8 cores takes in about 1,600 records a second, where it took 1,300.
The goal of 10,000 is missed. The cores themselves allow about 3,400, and the interpreter's lock still keeps the node from that.

## The problem

The load is `large-node`: lossless uploads of 3 MB on average, each with 28 records of 1024 x 1024. The node took in 1,300 records a second, and kept fewer than 4 of its 8 cores busy.

### The roofline

This is an upload's CPU on a busy Xeon, from `perf` over the uploads, before the change. It has no TLS and no second copy, since the goal has one node.

| Work | ms an upload | Needs the lock |
|---|---|---|
| The float64 products | 23 | No |
| Python | 13 | Yes |
| Decoding, once to judge and once to merge | 10 | No |
| The kernel: sockets, the page cache and waking threads | 10 | No |
| Stacking and measuring | 6 | No |
| Copies and `malloc` | 6 | About half |
| Hashing, twice | 2 | To get it back, for each part |
| All | 72 | |

Ten thousand records a second leave 22 ms for an upload, which the products alone use up. At the 65 ms of a quiet EPYC, eight cores allow 3,400.

The lock was held for 12.8 ms an upload: 5.7 by the loop, 2.7 by the checks, 2.2 by the sums and 1.9 by the disk's threads. The threads also went to sleep 180 times an upload.

## The options

| Option | Verdict |
|---|---|
| **Judge in the workers, with the heads in shared memory** | Chosen. A run's bytes already went to a worker to be hashed, so the trip was paid for. The checks stay written once, in Python |
| All checks in one native pass | Not built. It would write the parser, the bounds and their messages a second time, and BLAKE3's library has no C interface here |
| Send each worker the heads with the run | Computed. A head is 256 kB, and the mean record 107 kB, or an eighth of that when rounded |
| Several gateway processes on one port | Not built. Each would need the ledger's view, the disk's accounts, the witness and the window. It is the only way to more than one loop |
| A free-threaded Python | It works already, and has no workers. One run gave 1,818 records a second, straight after one of 1,203 with the lock, on a busy host |

The heads lie in one sparse file in memory. A worker maps it for one call and keeps nothing, so a worker that is lost or replaced needs no catching up. A head's place is freed when the last view of it goes, and the thread that waits for a worker holds those views.
A worker only reports that a run failed. The node then checks that run itself, so each refusal has the message that it had before, and a fault of the worker refuses nobody. A batch of small uploads takes one trip.

Bytes are also cut by views now, and joined by a native call that lets go of the lock. Python's own `join` keeps it if any piece is a view.

## Each change by itself

These are single runs of `large-node --sites 600 --rounds 1` on a VM of 32 AMD EPYC cores. The same code varied by 10% there, so only the first three rows tell anything.

| Change | Records a second | The threads' sleeps for an upload |
|---|---|---|
| Before | 1,258, 1,362 | |
| Views and the native join, with checks on threads | 1,332 | 210 |
| **Checks in the workers, on six threads** | 1,547 | 143 |
| **On eight** | 1,660, 1,616 | 133, 132 |
| Six, switching the lock after 0.5 ms in place of 5 | 1,600 | 193 |
| Twelve, likewise | 1,449 | 203 |
| Eight, and a worker keeps its mapping | 1,852 | 127 |
| Eight, and no thread is nicer than the loop | 1,859 | 125 |
| Eight, and the sums are as nice as can be | 1,518 | 138 |
| Eight, with eight arenas for `malloc` | 1,808 | 126 |
| Eight, with waves of 64 MiB | 1,762 | 131 |
| Eight, with the node's folder in memory | 1,709 | 123 |

The rows from 1,709 to 1,859 ran one after another, and all gained alike, so we take that for the machine. A kept mapping does save the workers 1 ms an upload in the kernel. We left it out, since each worker's peak memory would then count all heads.

The final code ran on a second VM, whose host withheld much of its cores at first: 742, 161 and 49 core-seconds in three turns. It took in 721, 1,203 and 1,555 records a second, and the old code did not run there.
With five checks at hand for each thread in place of two, it took in 1,647, which is within the noise.

In the worst of those turns an upload of 0.3 MB cost 3 nodes 18 ms and 24 nodes 54, which says little. Nothing here addresses [that growth](cheap-uploads.md#what-stands-in-the-way).
`sites-50000` was cut off after about 230 s, set-up and check included, and gave no figure. With 12,000 sites on two nodes of the busy Xeon, a round took 37 s and the loops 4.5 ms for each site, of which collections were 6%.

## What failed

- **We expected the node to fill its cores once the checks had left the lock.** The lock's held time fell from 12.8 ms an upload to 8.1, and the node uses 4.3 cores.
- Pickling a `Layout` took 350 µs, since `pickle` looks through every module for the function that rebuilds it. A worker now gets the matrices, and makes the layout itself.
- A lighter hand-over to threads saved 14 µs a trip, of which an upload makes five. It was not kept.
- A sampler that stops the process to read its stacks made a round ten times as long, and showed only the retries.

## What stands in the way

**The lock is held for half of the time, and much of the other half seems to go on passing it on.** An upload lets go of it about 65 times: 22 on the loop, 16 for the checks and their writes, and the rest for slices, syncs and sums.
Most runs above fit 4.5 s plus 65 µs for each sleep of a thread. We did not measure the lock's idle time directly. The threads for checks are idle half of the time while a dozen runs wait for the loop to hand them over.

The loop has 57% of the samples under the lock. A fifth of its time is two copies of the body, by the pump and by aiohttp's parser, which takes only `bytes`. The rest is flat, over three requests for each site.
So what is left comes in steps of a few percent, short of more loops or no lock. [A later profile](lock-hand-offs.md) measured the waits, and found less in the copies.
