# Finishing small matrices in worker processes

A node finishes matrices under about 2048 x 2048 in up to sixteen forks of itself. Doing less work for each lost to that.

## The problem

[Timelines](small-cases.md#a-second-attempt-from-timelines) had shown that the finishers set the pace of a small round, and gain nothing past three threads.
One matrix lets go of the interpreter's lock about 500 times, whatever its size. We first timed every line on one thread, on a busy machine:

| Milliseconds | Width 576 | 1024 | 4096 | At 4096, beside its limit |
|---|---|---|---|---|
| Three float64 products with a head | 2.3 | 7.1 | 105 | 6.4 GFLOP, which take 87 at half of this core's float32 rate |
| Coding the grid, whole and as a patch | 2.2 | 7.4 | 97 | 2.9 ns a cell for each, spread over five loops |
| The SVD's passes over the matrix | 1.5 | 5.5 | 88 | 7.2 GFLOP in float32, which take 49 |
| Packing the residual | 0.7 | 2.1 | 38 to 77 | Reading it takes 6. New pages are the spread. |
| Survey and placing | 1.3 | 3.9 | 48 | |
| Hashing | 0.8 | 2.8 | 37 | 200 MB that the format demands |
| The sum's last product, and its probes | 0.8 | 2.8 | 42 | |
| All the rest, in calls on the head | 13 | 19 | 45 | |

No step is a quarter of the whole. At width 576 most of the time is in calls of under a millisecond.

## The options

| Option | Verdict |
|---|---|
| **Worker processes** | Chosen |
| Less work in five steps ([`less_work.patch`](code/small/less_work.patch)): packing with no chain from word to word, a quicker count of contexts, a reciprocal in the flags' coder, and better orders for the probes and the casts | **Lost.** It gives the same bytes. Timed in pairs on one core, it saved 3% at width 576 and 2% at 1024. At 4096 the median pair saved nothing, in a spread of 13% either way. The sleeps stayed, and so did the time on eight threads. |
| Stacking runs of small matrices in each call | Not built. The pilot has 3.5 matrices a thread, so over a hundred sleeps a matrix would stay. And every retry in `starts.py` is for one matrix. |
| One thread at a time in the short calls, or fewer finishers | [Lost earlier](small-cases.md) |

## The result

Three runs in turns. The small model has 120 matrices of 576 x 576 on three local nodes. On a quiet machine of 32 cores:

| Seconds | 0.3.0 | Eight workers |
|---|---|---|
| Pilot, turnaround p99 | 1.28, 1.22, 1.16 | 1.29, 1.24, 1.31; worst round 1.42 |
| Close | 1.12, 1.05, 1.06 | 0.84, 0.87, 0.89 |
| Push | 0.11, 0.12, 0.13 | 0.21, 0.19, 0.22 |
| Pull | 0.81, 0.80, 0.82 | 0.67, 0.66, 0.65 |

The push has hashing and coding in it, which last took 0.11 s. On 8 cores of a busy machine, where the last column also has that hour's changes to a site's coding:

| Seconds | 0.3.0 | Threads | Eight workers |
|---|---|---|---|
| Pilot | 1.15, 0.97, 0.93 | 1.83, 1.44, 1.51 | 1.50, 0.99, 1.27 |
| Close | 1.15, 1.09, 1.12 | 1.96, 1.68, 1.64 | 1.03, 1.17, 0.99 |

The pilot's close to its publish now takes 0.58 to 0.66 s, against 0.70 to 0.99 in 0.3.0. What it still loses is before the close: its uploads are decoded
and checked, and end at 0.43 to 0.57 s against 0.25. A matrix spends about 27 ms on its way to a worker, and 60 there. One call for all its arrays,
a larger socket buffer, and earlier reads of the last version each changed nothing.

With eight workers the pilot still missed 0.3.0 by about 5%. Its 28 matrices took four turns of 0.1 s, while most of 32 cores were idle.
Sixteen take two turns, and [close that gap](short-calls.md#each-change-by-itself).

## Choices within the workers

| Question | Answer |
|---|---|
| How do the arrays get there? | Through a socket. A matrix of 1024 took 7.7 to 8.0 ms on eight workers by socket, by a file in memory, and by a shared mapping alike. The mapping saved 4 ms of CPU in 56, and would be memory to manage. |
| When do they start? | They are forked before the node has a thread, so they import nothing. `up` took 1.3 to 1.8 s with and without them. Eight that have never worked add 28 MB. |
| Their memory? | A matrix claims its copy from the plan's share for finishing. After 0.5 s without work a worker falls from 41 MiB to 14. Keeping the pages would save the pilot about 0.05 s, but only because its rounds follow at once, and the plan has no room for them. |
| If one dies? | The thread that called it still has the sum, and finishes it. It is not replaced, since a process with threads cannot safely fork. So a node that has lost them all is as slow as before. |
| Large matrices too? | No. A sum of 4096 x 4096 with what goes with it is 320 MB, which would halve how many a node of 16 GiB finishes at once. Four of them on four threads took 0.73 to 0.88 s, and 0.86 to 1.05 beside a thread that held the lock 45% of the time. The copies would take about that difference. |
| The simulator? | Its hosts have no workers, so the same call runs on the thread. |

**A matrix of 4096 x 4096 is therefore no quicker than before.**

## Other sizes

From the close to the publish, with five sites and one node, in two runs each in turns on a busy machine:

| Seconds | Threads | Workers |
|---|---|---|
| 400 matrices of 128 x 128, 8 cores | 9.2, 9.3 | 3.4, 3.0 |
| 28 of 1024 x 1024, 2 cores | 1.67, 1.41 | 1.16, 1.30 |
| 2 of 1024 x 1024, 8 cores | 0.12, 0.17 | 0.14, 0.21 |

The last row pays for the copies and the fresh pages, and had no queue for the lock to lose.
