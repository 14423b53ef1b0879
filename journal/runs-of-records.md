# Letting a node use its cores

A node takes records in runs of 2^22 values, on every Python. It also runs on a free-threaded Python, which was the
fastest option that we measured. Worker processes lost to that.

## The problem

In a full-size round of 0.4.0 at a tolerance of 0.1, the nodes' cores were idle for 45% of the time while small uploads
waited 15 s for their checks. Decoding and checking one record of width 1024 took 160 µs on one thread. On four it took
537 µs of CPU and 6.6 sleeps, and throughput halved. Each short native call lets go of the interpreter's lock, and its
thread then sleeps until it gets the lock back.

On real machines of four cores the event loop held the lock 45% of the time, and a thread waited about 1.6 ms for it
each time. So our first runs, of 2^19 values or about a millisecond, left the checks on 0.6 of a core.

## The options

| Option | What it is | Covers |
|---|---|---|
| Runs | One native call decodes a run of records, and one measures it: `_runs.h`, `in_runs`, `add_all`. | Gateway and merger |
| Workers | Four processes hash, decode and check. A thread sends each the records' file and offset, and the inspection's state. Heads are in shared memory. [`workers.py`](code/cores/workers.py) | Gateway |
| Free threading | Python 3.14t, with the native modules built for it. No line of the package's Python changes. | The whole node |

Workers and free threading were measured on top of runs, at `455fb41`. The machine was a shared AMD EPYC of 32 cores.
The nodes had the eight quietest, and the load ran among other work on the rest. The trials
of each table took turns, and every figure is shown in its order. Differences under 15% are noise.

## Real rounds

Two nodes of four cores, 500 sites in a rush, 28 matrices of 1024 x 1024, a tolerance of 0.1, SQLite, and round 2 of each
run ([`rounds.py`](code/cores/rounds.py)). A node has as many records as in the stand-in. Every round passed its checks.
CPU and memory are a node's, with its workers. The load's own queueing was 2 to 4.6 s, so it limits the fastest rows.

| | Turnaround p99, s | CPU, s | Peak memory, MB | Start of both, s |
|---|---|---|---|---|
| Runs, Python 3.11 | 11.8, 11.7, 10.1 | 17.3, 15.9, 15.1 | 735 | 1.5, 1.2, 1.2 |
| Runs, Python 3.14 with the lock | 10.8, 13.5, 19.2 | 16.1, 16.1, 14.9 | 755 | 1.0, 1.1, 1.0 |
| Workers, Python 3.11 | 8.4, 9.5, 8.3 | 14.8, 14.8, 16.0 | 970 | 3.0, 2.3, 2.7 |
| **Free threading, Python 3.14t** | 5.5, 5.9, 7.0 | 13.6, 14.1, 14.1 | 1,010 | 1.4, 1.3, 1.6 |

The 19.2 s fell in a burst of other work. A thread in each free-threaded node watched that the lock stayed off.

SQLite lets go of the lock for each row, which might have flattered free threading, and wide matrices have longer calls.
So we repeated the pair on etcd. The first of these fell in the same burst.

| On etcd | Turnaround p99, s | CPU, s | Peak memory, MB |
|---|---|---|---|
| Width 1024: runs | 21.7, 10.4, 9.0 | 14.6, 17.1, 15.9 | 725 |
| Free threading | 14.8, 7.5, 5.1 | 15.1, 15.6, 14.7 | 990 |
| 400 sites, 8 matrices of 4096 x 4096: runs | 7.2, 6.9, 7.4 | 17.5, 17.7, 14.1 | 2,320 |
| Free threading | 6.2, 5.2, 5.4 | 15.5, 14.9, 14.8 | 2,610 |

## Each change by itself

The same rounds, on Python 3.11 and SQLite.

| | Turnaround p99, s | CPU, s |
|---|---|---|
| A call for each record | 19.3, 13.9, 19.6 | 24.2, 20.1, 26.2 |
| Runs of 2^19 values | 13.9, 14.4, 14.6 | 17.4, 17.1, 17.3 |
| **Runs of 2^22** | 10.5, 12.5, 10.4 | 17.1, 14.9, 17.4 |
| Those, with `Inspection.compare` back on the merge's threads | 12.2, 12.2, 11.2 | 15.9, 17.1, 16.9 |
| Those, with a switch interval of 1 ms in place of 5 | 13.4, 13.1, 13.8 | 16.2, 19.0, 20.3 |

The move of `compare` gains no more than the noise here, where a merge's tasks are short. We did not measure it at full width.

## The checks alone

Records a second through the gateway's hashing, decoding and checks, on four threads and four cores, beside an event loop
that wants 45% of a core ([`checks.py`](code/cores/checks.py)). In brackets is the median CPU for a record, in µs.
Much of the second turn was slow for every option, probably from other work on these cores.

| | Width 1024 | Width 4096 |
|---|---|---|
| One thread, and an idle loop | 2,480, 2,920, 2,470 (395) | 1,140, 1,120, 930 (886) |
| A call for each record | 920, 1,070, 970 (861) | 690, 1,020, 1,070 (1,404) |
| Runs of 2^19 | 2,040, 1,960, 2,060 (539) | 1,330, 820, 1,440 (1,286) |
| Runs of 2^22 | 2,680, 2,560, 2,610 (478) | 1,950, 970, 2,270 (1,063) |
| Those, switching at 1 ms | 2,290, 2,380, 2,240 (539) | 1,850, 1,260, 2,070 (1,160) |
| Those, on 3.14 with the lock | 3,150, 2,580, 2,760 (431) | 2,280, 2,120, 1,910 (1,060) |
| Workers | 6,660, 2,920, 8,550 (399) | 2,630, 1,370, 3,270 (1,135) |
| Free threading, a call for each record | 5,450, 3,490, 7,390 (550) | 2,840, 2,400, 2,370 (1,098) |
| Free threading, runs of 2^22 | 6,380, 7,430, 7,200 (407) | 2,610, 3,340, 3,270 (938) |

With the lock, four threads with runs only match one undisturbed thread at width 1024. Runs end the waste of CPU, and
do not fill the cores. Workers match free threading here and not in rounds, where the merger still shares the loop's lock.

## What failed

We counted a node's releases of the lock by line. For an upload of 28 records, hashing made about 90, `Ancestry.compare`
15, and decoding and measuring 2. `has_moved` made none, but held the lock for 37 µs a record, and `Units.of_factors` for 16.
So we expected much from two [small savings](code/cores/small_savings.patch). One hashes parts of up to 32 KiB in pieces
under 2 KiB, for which blake3 keeps the lock, at 31 µs in place of 9 for 13 kB. The other settles `has_moved` by one value.

| | Records a second, width 1024 | Turnaround p99, s | CPU, s |
|---|---|---|---|
| Neither | 2,680, 2,560, 2,610 | 11.8, 11.7, 10.1 | 17.3, 15.9, 15.1 |
| Hashing in pieces | 2,650, 2,200, 2,800 | | |
| One value first | 2,400, 2,590, 2,640 | | |
| Both | 3,480, 2,460, 3,350 | 13.0, 12.3, 10.9 | 16.0, 13.9, 15.0 |

The rounds got no shorter, so neither shipped, and we left the two smaller costs alone. Our guess is that the loop sets
the pace once runs are long, and that it too must win the lock back after each system call. We did not trace that.

## The choice

Nodes must run on Debian's Python 3.11, so runs stay: they nearly halve a round there, and cost no memory.

Free threading takes off another 30 to 50% at width 1024 and about 25% at 4096, for twenty lines in the build. The same
Python with the lock gains nothing, so the gain is the lock's. We cannot require it: Debian 12 has no such Python, and
the one wheel for all others does not serve it. All of a node's dependencies install on it and leave the lock off.

Workers take off 28%, and are the way to go further on 3.11. They would need supervision, the freeing of shared heads,
a share of the memory plan and a stand-in for the simulator, and they double the time to start.

On 3.14t, 1,675 tests of the wire, store, rounds, codec and arithmetic pass. So do the crash and storage tests and two
schedules of every fault, with their harness on 3.11, since it needs `safetensors`, which had no wheel for 3.14t.
We have not run it at full size, over TLS under load, or for many rounds. It has an allocator of its own for Python's
objects, which the node's settings for `malloc` do not reach, and the [memory plan](memory-plan.md) does not count its extra 250 MB.
