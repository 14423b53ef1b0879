# Why `stand-in` is slow

**Its eight nodes share one disk, which takes about 8 GB at 2 GB/s and the rest at 0.5.** Two copies of a round's uploads are 11.7 GB. Once the disk fell behind, the nodes wrote up to 28 GB, and they now write 11.7.
The goals of 12 s and of 0.4 of 0.10.1's time are missed. [The disk stands in the way](#what-stands-in-the-way-now).

## Where the time goes

`exactmerge bench --preset stand-in --rounds 2 --full-checks 0 --seed 1` ran on fresh VMs of 32 AMD EPYC cores, with the kernel's counters read at each phase, and a preloaded library that counted the syncs.

| Turnaround p99 of rounds 1 and 2, s | Runs |
|---|---|
| 0.10.1 | 34.5 and 33.4 |
| Before, `468a0504` | 24.4 and 38.1; 27.0 and 65.6 |
| After | 20.0 and 27.4; 25.7 and 28.6; 24.0 and 34.8 |

Three turns of `682e6ff3` and `de3e5ce2`, with new seeds, gave a ready p99 in round 2 of 32.7, 44.0 and 43.5 s against 25.6, 27.7 and 31.5. That is 0.64 by their medians.

In the table, the first run after lacks the change to leases. These did not run in turns, and the hosts stole from 0 to 11 cores. In the last run the disk fell to 0.06 GB/s for 6 s. Each column below is one round 2.

| | Before | Before, the worse | After |
|---|---|---|---|
| **Turnaround p99, s** | **38.1** | **65.6** | **28.6** |
| The limit: the bare disk, for 11.7 GB after as many | 19 | 19 | 19 |
| Sites have their receipts: half, 90%, the last | 33.9, 34.8, 35.2 | 43.1, 58.6, 60.8 | 22.5, 25.7, 26.5 |
| Nodes have their results | 35.7, 36.4, 36.4 | 62.1, 62.8, 62.8 | 27.0, 27.0, 27.0 |
| Sites are ready | 38.1, 38.6, 38.8 | 65.2, 65.8, 66.4 | 28.6, 28.9, 28.9 |
| One upload: typical, slowest 1% | 30.7, 33.1 | 40.6, 58.3 | 20.0, 23.4 |
| Sites until 90% are ready: coding; waiting for receipts, other sites, the merge | 7%; 66%, 19%, 4% | 3%; 59%, 30%, 4% | 8%; 64%, 20%, 2% |
| Cores in the uploads: computing, kernel, disk, idle, stolen | 8.7, 3.6, 13.2, 5.8, 0.5 | 7.1, 2.7, 12.8, 7.5, 2.8 | 9.6, 3.1, 11.1, 7.7, 0.2 |
| GB written, and read back | 18.0, 2.0 | 27.8, 6.0 | 11.8, 0 |
| Syncs of blobs, their folders, the ledger | 7,149, 6,080, 955 | 9,500, 8,424, 1,915 | 4,005, 3,401, 1,385 |
| The nodes' CPU s | 400 | 560 | 293 |
| Nodes shown as slow at once | 3 | 8 | 0 |

There is no tail: the last were last because they stood at the end of the disk's queue.

## The disk

We wrote 4,000 files of 2.9 MB on 64 threads with no server, and synced, renamed and synced the folder of each. The files were deleted between rows.

| | Seconds | CPU s | GB/s for each eighth |
|---|---|---|---|
| Through the page cache, in fresh memory | 11.0 | 49.0 | 1.7, 1.8, 1.7, 1.9, 1.7, 1.1, 0.5, 0.5 |
| The same later | 10.7 | 13.0 | 1.8, 1.9, 1.9, 2.2, 1.9, 1.1, 0.5, 0.6 |
| With the pages let go after each sync | 10.0 | 14.5 | 1.6, 2.0, 2.0, 2.5, 2.4, 1.2, 0.5, 0.6 |
| The same with no sync of the folder | 8.6 | 7.5 | 2.0, 2.0, 2.5, 2.1, 2.3, 1.4, 0.4, 1.7 |
| Direct | 9.2 | 9.1 | 1.7, 2.0, 2.1, 2.2, 2.4, 1.1, 0.6, 0.8 |
| Direct and preallocated; on 8 threads | 7.8; 10.6 | 10.0; 7.1 | Each falls to 0.5 or 0.6 in the same place |
| Direct, with no sync at all | 8.7 | 1.1 | 2.7, 2.9, 3.0, 2.7, 3.7, 1.5, 0.6, 0.5 |
| The same for 8,000 files | 27.4 | 2.4 | 2.8, 2.9, 1.2, 0.6, 0.6, 0.5, 0.5, 1.2 |

No way of writing moves the fall, so only bytes count. We take the 8 GB to be the host's cache. A small synced write takes 0.1 to 0.2 ms on the idle disk, 30 ms beside 64 writers, and 200 ms beside 384.

## Why the nodes wrote more

A round that fell behind fed itself in four ways. Each made a node give up bytes that were about to be durable, and write them again to the same disk.

| Cause | Change |
|---|---|
| The trial write queued behind the blobs' syncs, so [all nodes called themselves hung](bugs/slow-disk-passes-for-hung.md) | It has its own thread |
| The page cache took whatever was let in, so each doubling of the window passed for a gain. It reached 443 MiB, and syncs queued for tens of seconds | The window shrinks while most arriving blobs wait for syncs of over 0.5 s |
| After 15 s a copy that waited for its sync got a twin, outside the budget for twins | None while the sender's own syncs, or other peers', take a quarter as long |
| One write of the SQLite ledger stalled for up to 5 s, and the next [ended the other nodes' leases](bugs/stalled-ledger-ends-leases.md) | A stall does not count against a lease |

The witness, which each receipt waits for, also queued behind the blobs. It now shares the trial's threads.

Each row below adds to the one before. It is one round of 640 sites on four nodes, whose folders were in memory behind a model of a shared disk of 100 MB/s. That needs 37.5 s for two copies.

| | The last receipt, s | The median receipt | GB written |
|---|---|---|---|
| The trial's own thread | 50.0 | 46.2 | 5.00 |
| The witness's | 50.7 | 31.9 | 5.05 |
| The window shrinks at syncs of 2 s | 44.3, 48.0 | 36.9, 31.2 | 4.41, 4.79 |
| At 0.5 s, and no twin while other peers are as slow | 39.1 | 31.8 | 3.87 |
| None while the sender's disk is, and the rest of that day's changes | 37.7 | 30.8 | 3.75 |

In the simulator, the rule for twins alone took a rush from 61.8 s and four copies to 32.3 s and two.
On the real disk, with everything but the window's rule and the leases', two rounds took 24.3 and 36.2 s and wrote 13.4 and 18.3 GB. With the window's rule they took 20.0 and 27.4 s, and wrote 11.7 and 12.4.

## What failed

| Idea | Result |
|---|---|
| Shrink the window only at syncs of 2 s | It had doubled by then, and 403 of 640 copies got a twin |
| Shrink it at 0.5 s, whoever waits | Clinics beside disks whose every sync takes 0.3 s needed 7.6 s in place of 6.3, in the simulator. The rule now asks that most blobs wait, and they need 6.3 |
| Judge a copy's sync only by other peers' | In a short rush none has ended yet. The simulator still wrote four copies |
| Judge it by the sender's syncs of just now | Those end first, and are then forgotten. It wrote three |
| Sync folders in groups | Not built. With no sync of a folder at all, two rounds took 21.5 and 26.3 s, against 20.0 and 27.4 |
| Direct writes, and preallocation | Not built. They fall at the same place, and the mergers would read every byte back from that disk. The 36 CPU s for fresh pages come only in a machine's first round |

## What stands in the way now

**The disk, by what was written before.** Round 1 has the whole cache, and the bare disk needs 8 to 11 s for it. Round 2 follows round 1's third copies, which have filled much of the cache, and the bare disk needs 19 s for 11.7 GB that follow as many.
Results and downloads take 2 to 3 s more. With `--keep-uploads 0 --keep-versions 2` no third copies are made, and the two rounds took 19.4 and 20.4 s.

**The nodes' locks, until the cache is full.** They take in about 1.1 GB/s, where the disk would take 2. With their folders in memory, two rounds took 15.5 and 17.7 s before these changes, with 11 cores idle. On a host that stole five cores, they took 23.1 and 25.1 s after them.

We did not run 0.7.0 again. Its 16 to 22 s are about what a round takes now if it finds the cache empty.

## Earlier work

### The problem

0.7.0 was reported at 16 to 22 s, and later code took 29 to 34. We blamed [the test for weight decay](cost-of-a-record.md), and then suspected the load or fresh pages.
But 0.7.0 itself took [either 17 s or 28](cost-after-0.7.0.md#on-a-quiet-host). We did not run it again, so its own slow rounds are explained only by likeness.

### What was run

`abd7c889` played two rounds with `--seed 1 --full-checks 0`, on two fresh VMs of 32 AMD EPYC cores. We read the kernel's counters at both ends of the uploads. Each row is one run, and each cell has its two rounds.

| Change | Turnaround p99, s | Cores waiting for the disk | The nodes' CPU s, in the uploads | GB written to the disk |
|---|---|---|---|---|
| None | 37.0, 25.2 | 8.7, 8.1 | 410, 281 | |
| **`--dir /dev/shm/b`** | **18.1, 18.5** | 0, 0 | 245, 244 | |
| `--code-ahead` | 21.3, 37.9 | 6.1, 11.7 | 255, 362 | |
| `--nodes 16` | 51.5, 29.1 | 13.2, 11.2 | 586, 410 | |
| 96 GiB of memory touched beforehand | 32.6, 32.3 | 8.2, 11.9 | 339, 326 | |
| **In memory, with `--code-ahead --nodes 16`** | **12.7, 12.4** | 0, 0 | 201, 196 | |
| None, on the second VM | 32.5, 19.5 | 8.6, 5.6 | 400, 244 | 16.8, 11.7 |
| The same again | 40.3, 26.1 | 12.5, 11.7 | 336, 264 | 17.5, 13.4 |
| `WARM_BYTES` of 16 GiB, so that nothing is read back | 25.8, 26.9 | 7.9, 9.6 | 297, 275 | 14.0, 14.7 |

So it is not the load, which was at most 0.1 s behind in round 2 on eight nodes. Fresh pages do not explain it, nor do the 1 to 3 GB that mergers read back.

### What stands in the way

**The disk.** Two copies of the uploads are 11.7 GB. We wrote as much with no server, in 4,000 synced files on 64 threads, six times. The first 7.3 GB took 3.4 to 4.5 s, and the last 4.4 GB took 3.9 to 8.2 s.
So it falls from about 2 GB/s to as little as 0.5, and needs 7.8 to 12.7 s in all. The benchmark's short trial saw 2.3 to 2.6 GB/s, and so gave a floor of only 5 s.

**A slow round writes more, which slows it further.** The quickest round wrote exactly two copies, and the slowest 17.5 GB, which is three. By turnaround, the six counted rounds wrote 11.7, 14.0, 13.4, 14.7, 16.8 and 17.5 GB.
That would explain rounds of two kinds. We take it that third copies begin whenever a node seems to have room, which one that waits for a shared disk may. We did not trace them.
Holding them back while syncs are slow is the thing to try next. It could at best give the 19.5 s of the round without them, and it leaves uploads with two copies for longer, so it needs the fault tests.

**The nodes' locks, after that.** In memory, eight nodes use under two cores each and leave 12 idle. The float64 products are 35% of their samples, Python 22% and the kernel 17%.
Sixteen nodes come within 6% of the goal, with the coding taken off the machine's cores. So 12 s needs both a disk for each node and [more than one process behind a port](cost-of-a-record.md#the-options).

### Holding third copies back

A node whose disk is behind takes in few bytes, and so passed for idle. It now makes and sends no third copy while its first and second copies take over 0.5 s to sync. The limit of 120 s stays.
In the simulator, with 200 uploads to disks whose syncs take 0.5 s, 145 had their third copy by the last receipt before the change, and 2 after it.

**The gain in `stand-in` is not proven.** These are single first rounds on two VMs, all with [the checks in the workers](checks-in-workers.md).

| | Turnaround p99, s | GB written in the uploads |
|---|---|---|
| Before | 29.7 | 15.3 |
| Before, in memory | 17.6 | |
| After, on a host that withheld some of the cores | 26.1 | 12.8 |
| After, while it withheld far more | 45.6 | 15.1 |

Two copies are 11.7 GB, so the last run still made third ones. We did not trace them.
