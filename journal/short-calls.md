# Hashes and reads of small records, in the workers

A node sends runs of small hashes, and batches of slices to read, to its [worker processes](finishing.md). That took a sixth off the stand-in.

## The problem

The stand-in took about 0.6 of 0.4.0's time, against a goal of half. [Earlier profiles](crowds.md) had shown who holds the interpreter's lock, but not what it costs to pass it on.
So we wrapped `PyEval_SaveThread` and `PyEval_RestoreThread`, and timed each release by thread and line: how long the lock had been held, how long letting go took, and how long getting it back.

These are one node's figures for two rounds of `bench --sites 500 --nodes 2`, which took 27 s, on 8 cores of a busy machine:

| Thread | Releases | Of those, had to wait | Held, s | Letting go, s |
|---|---|---|---|---|
| The loop | 84,000 | 6,800 | 12.4 | 3.0 |
| Disk | 51,000 | 24,300 | 2.3 | 3.4 |
| Checks | 25,000 | 11,600 | 2.6 | 1.8 |
| Syncs, ledger and merge | 31,000 | 12,600 | 2.6 | 1.5 |

The lock was hardly ever free. Seven threads waited for it on average, while the node used 1.7 cores. Letting go took 50 µs, since it wakes a waiter on a halted core,
and a record's hash takes 35. Hashes made 37% of the waits, and reads 10%. Each record is hashed three times: by the gateway, the second holder and the merger.

With no hashing at all, 400 sites took 7.2 and 6.9 s against 8.2 and 8.8. **[We had dismissed that](crowds.md#what-lost) on two noisy runs, and were wrong.**

## The options

| Option | Verdict |
|---|---|
| **One trip to a worker for a run** | Chosen. It lets go of the lock twice, and costs two copies. So it is made for eight parts or more, of up to 256 KiB on average, or for the slices of four blobs or more. Larger records stay on threads. |
| One native call for a run of hashes | Not built. It would save the copies, but the library has no such call, and we do not want a BLAKE3 of our own. |
| The gateway's decoding and checks in the workers too | Not built. Each worker would need the heads, which are 235 MB at full size. |

## Each change by itself

In turns on a quiet VM of 32 AMD EPYC vCPUs, unless the row says otherwise.

| Change | Measure | Without | With |
|---|---|---|---|
| Hashes and reads in the workers, with links of 4 MiB and one call to send or receive a parcel | Stand-in, round 1, s | 20.2, 17.4, 18.6 | **15.3, 16.9, 14.8** |
| | CPU a node, s | 35.1, 26.8, 28.6 | 28.8, 29.5, 28.0 |
| | Waits for the lock as in the table above, on a prototype | 55,500 | 31,900 |
| Up to 16 workers in place of 8 | Pilot, s | 1.51, 1.19, 1.27, 1.25 | **1.16, 1.12, 1.23, 1.18** |
| | Its node's peak memory, with each worker's own peak | 1.7 GB | 2.1 GB |
| The comparison with older starts from one product | Releases for an upload, averaged over ranks 4 to 64 | 29 | 12 |
| A site keeps to a long `Retry-After`, where it came back after 0.2 to 1 times that | Refusals a site, of 6,000, side by side on a busy machine | 2.6 | 1.9 |
| | Their turnaround p99, in that one run | 141 s | 137 s |

The workers save time and no CPU: the copies cost what the wake-ups did. So they will not bring a full-size lossless round to its goal of 140 CPU s, where most records are too large for them anyway.

The comparison gives the same sums within 3e-13. It is a quarter quicker up to rank 16, and takes 1.9 ms in place of 1.4 at rank 64 and 30 in place of 11 at rank 256, once an upload.
We did not time it in a round.

## What lost

| Idea | Finding |
|---|---|
| Reads and writes of 2 MiB in place of 512 KiB | 11.0 and 10.7 s against 10.8 and 11.4, for 400 sites on a busy machine, and the loop's CPU time was the same. |
| One pump; asyncio's own loop; a switch interval of 50 ms | 8.2, 8.5 and 8.7 s against 8.2 and 8.8, in one run each of that load. One pump took 15.7 s on the stand-in. |
| `malloc` with its thread cache and 16 heaps | The stand-in took 15.2, 15.7 and 16.0 s against 21.8, 16.1 and 17.4, of which the first was a fresh VM's first run and the last lost 22 s to its host. It takes 0.2 GB more, and the heap [grows with the rounds](independent-check.md). |
| Each local node pinned to four cores | 14.7, 16.1 and 15.1 s, in the same turns. It would speed up only this benchmark, and no node that has its own machine. |

## Where it stands

All at `05a560d`, three runs in turns on a quiet VM of 32 AMD EPYC vCPUs. Every run passed its checks. The VM's host kept its cores waiting for 45 s in the older commits'
second and third turns, and for at most 10 s in the others.

| Turnaround p99, s | `9ac254a` | 0.3.0 | 0.4.0 | Now |
|---|---|---|---|---|
| Stand-in, round 1 | 32.9, 52.4, 56.4 | 21.1, 21.8, 21.4 | 26.9, 27.7, 28.4 | 15.0, 14.3, 14.8 |
| Stand-in, round 2 | | | 27.3, 29.5, 28.0 | 16.2, 14.7, 16.0 |
| Its CPU a node, in the last round run | 37, 43, 57 | 28, 29, 30 | 34, 38, 35 | 28, 26, 27 |
| Its peak memory, GB | 0.9, 1.7, 1.6 | 0.4, 0.4, 0.4 | 1.2, 1.1, 1.1 | 1.4, 1.5, 1.4 |
| Pilot, and its worst round | | 1.06, 1.19, 1.12; 1.25 | | 1.11, 1.10, 1.16; 1.19 |

**The pilot now equals 0.3.0's**, within the noise.

**The stand-in misses its goal of half, at 0.57.** The lock is still the limit: after the change it was held or being passed on for nearly all of a round, and the loop had 63% of the holding.
A site makes about eight requests, counting those between nodes, and no function of the loop has over 4% of its time. A free-threaded Python has not been timed again.

**Ten times the sites take 13.1 times as long, against a goal of 11.** The counts are from runs of their own, just before: three of 1,000 sites, and one of 10,000.

| Sites | Turnaround p99, s | CPU, s | Publish to 99% held, s | Polls a site | Refusals a site | Probes a site |
|---|---|---|---|---|---|---|
| 1,000 | 12.6, 11.9, 12.5 | 19.4, 18.6, 19.8 | 2.3, 2.3, 2.2 | 1.1 to 1.2 | 0.8 | 0.5 to 0.7 |
| 10,000 | 163.7, 167.7, 157.8 | 231, 237, 224 | 23.5, 23.1, 23.6 | 2.9 | 1.4 | over 1.4 |

Each of those requests costs the loop about a millisecond, and a profile of 8,000 sites against 1,000 showed little else that grew. A poll cannot last over 50 s, so a longer round has more.
Nearly half of the larger crowd's probes for uploads failed. We take those to have timed out in the first seconds, when all sites arrive and the loop is behind. That is the part to try next.
