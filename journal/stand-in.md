# Why `stand-in` is slow

**Its eight nodes share one disk, and that disk cannot keep up the rate that the benchmark measures for it.** A round takes 19 to 40 s there, and 18 s with the nodes' folders in memory. The goal of 12 s is missed. Third copies [now wait for the disk](#holding-third-copies-back).

## The problem

0.7.0 was reported at 16 to 22 s, and later code took 29 to 34. We blamed [the test for weight decay](cost-of-a-record.md), and then suspected the load or fresh pages.
But 0.7.0 itself took [either 17 s or 28](cost-after-0.7.0.md#on-a-quiet-host). We did not run it again, so its own slow rounds are explained only by likeness.

## What was run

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

## What stands in the way

**The disk.** Two copies of the uploads are 11.7 GB. We wrote as much with no server, in 4,000 synced files on 64 threads, six times. The first 7.3 GB took 3.4 to 4.5 s, and the last 4.4 GB took 3.9 to 8.2 s.
So it falls from about 2 GB/s to as little as 0.5, and needs 7.8 to 12.7 s in all. The benchmark's short trial saw 2.3 to 2.6 GB/s, and so gave a floor of only 5 s.

**A slow round writes more, which slows it further.** The quickest round wrote exactly two copies, and the slowest 17.5 GB, which is three. By turnaround, the six counted rounds wrote 11.7, 14.0, 13.4, 14.7, 16.8 and 17.5 GB.
That would explain rounds of two kinds. We take it that third copies begin whenever a node seems to have room, which one that waits for a shared disk may. We did not trace them.
Holding them back while syncs are slow is the thing to try next. It could at best give the 19.5 s of the round without them, and it leaves uploads with two copies for longer, so it needs the fault tests.

**The nodes' locks, after that.** In memory, eight nodes use under two cores each and leave 12 idle. The float64 products are 35% of their samples, Python 22% and the kernel 17%.
Sixteen nodes come within 6% of the goal, with the coding taken off the machine's cores. So 12 s needs both a disk for each node and [more than one process behind a port](cost-of-a-record.md#the-options).

## Holding third copies back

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
