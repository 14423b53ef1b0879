# Small models, and a site's pull

## The problem

0.4.0 made everything small slower than 0.3.0 (`b617721`): the pilot twice, and the pull of a model with 120 matrices of 576 x 576
2.4 times. The aim was to be no slower than 0.3.0. The two attempts here mended the pull and the push.
**The close and the pilot took [worker processes](finishing.md), and the newest figures are there.**

Three runs in turns on a quiet machine of 32 cores. The small model has three local nodes and sites of ranks 8, 32 and 64, and each
figure is the median of four rounds. The pilot is `exactmerge bench --preset pilot --rounds 4`.

| Seconds | 0.3.0 | 0.4.0, measured apart | `d1e29c5` |
|---|---|---|---|
| Pull | 1.05, 0.79, 0.86 | 2.19 | **0.59, 0.66, 0.70** |
| Push | 0.18, 0.11, 0.13 | 0.34 | 0.42, 0.45, 0.54 |
| Close | 1.19, 1.07, 1.05 | 1.9 | 1.70, 1.70, 1.75 |
| Pilot, turnaround p99 | 1.05, 1.06, 1.12 | 2.3 | 1.85, 1.84, 1.86; worst round 1.89 |

The last column also has other changes since 0.4.0, among them a check of the starts of every rank, which is a tenth of finishing a small matrix.

## The pull

We had suspected writes and syncs. The syncs take 0.04 s. The native work is about 4 ms a matrix, and the pull slept 420 times for
each, since every short array call and system call hands over the interpreter's lock. On a busy machine it took 2.1 s on one thread and 4.0 on eight.

| Change | Without | With |
|---|---|---|
| The head's patch in four native loops: apply, and encode, at width 576 | 2.5 and 6.1 ms | 1.0 and 2.6, with the same bytes |
| The same at width 4096 | 13 and 25 ms | 8 and 15 |
| Short patches stay in memory, and a small grid is written in place of its traces | 4 new files a matrix, at up to 1 ms each | 2 |
| Threads by the size of the matrices. The whole pull on 1, 2, 3, 4 and 8, medians of three, quiet | 1.03 s on 8 | 0.78, 0.78, **0.68**, 0.81 |
| All of them, on a busy machine | 50,000 sleeps | 3,000 to 6,000 |

Small files are also read and not mapped. That was not timed apart, nor were the two files.
The head's patch was 28% of a pull's work on a matrix, which is why it may be C. Fitting the mix and reading the recipes stay in Python.
The first C was slower than numpy (`code/small/head_patch_in_numpy.py`), since an unrolling hint and three conditionals kept the compiler from using vectors.

A pull that is killed now loses the patches of up to 128 KiB that it had not yet applied, and fetches those again.

## The close and the pilot

Finishing a matrix of 576 x 576 takes about 20 ms on one thread, so 2.5 of the 9 to 10 CPU s that the nodes spend on a close (7 in 0.3.0).
By `perf`, 30% of those are the kernel, mostly switching threads, and 25% the interpreter. By samples of who holds the interpreter's lock,
half is the event loop, which stores, copies, fetches and records each result, a sixth the threads of the disk and the ledger, and a third the finishers.
So a node is bound by that lock, and the arithmetic is the smaller part. What is left to try is one blob and one ledger write for a run of small results.

The pilot's uploads end at 0.55 s, and its sums at 0.8. From the close to the publish takes 1.1 s, against 0.7.

| Tried | Result |
|---|---|
| One thread at a time in work that is many short calls (`code/small/turns.py`) | **Lost.** Sleeps fell from 525 a matrix to 94, and on a busy machine CPU time by up to 45%. On a quiet one the close took 1.97 s against 1.90 without, and the pilot 1.86 against 1.86 |
| Four finishers in place of eight, with the turns | The close 1.63 s against 1.97, and the pilot the same. Not shipped, since it would halve the pace of large matrices on a large node |
| The check of the starts in fewer calls | 2.5 to 2.0 ms, with the same figures |
| The residual packed by wide vectors | 57 ms to under 40 at width 4096 |
| Leaving the whole grid off the critical path | Not built. It is a tenth of finishing, but the manifest holds its size and hash |

We believed the count of sleeps for too long. It predicts the time only where a wake-up must also wait for a core.

## The push

A push now hands its threads runs of records. It still reads and decodes each head, and codes each record: 0.3 CPU s, and 0.45 on eight threads,
against 0.05 in 0.3.0. Two threads took as long as eight. On a busy machine 0.2 s of a push was that coding, and 0.23 the wait for the receipt,
in which the gateway decodes and checks it. So the push misses even with its coding allowed for.

## A second attempt, from timelines

**The push now takes 0.27 s, of which 0.11 is hashing and coding. The close and the pilot did not move beyond the noise.**

We logged when each piece of a node's work on a thread was queued, began and ended, with its CPU time and its sleeps.

| Where | What the timeline showed |
|---|---|
| A push of rank 64 | 12 checks of 10 ms, with gaps of 15 to 20 ms while heads were decoded on demand. The reading ahead had stopped at the round's first upload, which went to another node. |
| The pilot | The next round begins within the 2 s that background work waits, so heads and early reads are late. Each head is decoded three times. |
| The pilot's close, 1.05 s | 0.19 s of sums, and 0.83 of finishing. The finishers ran for 2.25 CPU s in 6.1 s, and slept 380 times a matrix. The loop took 0.1 s. |
| The small close, 1.87 s | One node's finishers ran for 2.0 CPU s in 13.9 s. Its loop took 0.43 s. |
| Not at fault | No wait on the gathering of bodies or of waves showed. The last result's write, sync and record end 0.02 s after it is made. |

That corrects the diagnosis above: the finishers set the pace, and not the loop, so one blob for a run of results would gain little.
In a process that does nothing else, finishing stops gaining at three threads:

| Threads | 1 | 2 | 3 | 4 | 8 | 8 processes |
|---|---|---|---|---|---|---|
| Width 576, ms a matrix | 20 to 24 | 18 | 17 | 17 | 17 | |
| Width 1024 | 47 to 59 | 36 | 22 | 23 | 23 | 8 |
| Sleeps a matrix at 1024 | 2 | 29 | 48 | 116 | 312 | 3 |

By samples, only about 6 ms of a matrix of 1024 holds the interpreter's lock. We take the rest of the 22 to be handing it over, which on this VM
wakes a halted core. Finishers in processes would save the pilot about 0.4 s, which is most of its miss. They [came later](finishing.md).

Three runs each, on 8 cores of a machine whose other cores were busy. The first three columns were timed in turns, and the last after them.

| Seconds | 0.3.0 | Before | With fewer finishers too | Shipped |
|---|---|---|---|---|
| Pilot | 1.09, 1.01, 0.99 | 1.66, 1.48, 1.40 | 1.27, 1.46, 1.85 | 1.74, 1.54, 1.54 |
| Push | 0.15, 0.13, 0.11 | 0.35, 0.44, 0.43 | 0.23, 0.21, 0.39 | **0.27, 0.26, 0.29** |
| Close | 1.09, 0.91, 0.97 | 1.23, 1.44, 1.51 | 1.25, 1.62, 1.48 | 1.50, 1.60, 1.85 |
| Pull | 1.00, 0.82, 0.76 | 0.65, 0.76, 0.83 | 0.69, 0.68, 0.92 | 0.90, 0.90, 0.70 |

| Change | By itself |
|---|---|
| Heads are read ahead until the close, and at once if they take at most 32 MiB | A push took 0.37 s against 0.55, in one run each, of which the slower was traced. The receipt now takes 0.12 s. |
| A small model's push codes on three threads | Hashing and coding 0.11 s against 0.18 on eight, and the push 0.30 against 0.38. Two threads were as good. |
| Three or four finishers for small matrices, and sums that take their heads from the early reads (`code/small/fewer_finishers.patch`) | **Not shipped.** The close was the same. The pilot's node spent about 4.2 CPU s against 4.7, but its time stayed within the noise. A simulated round with a starved node took 7.9 s longer where 4 are allowed, and we did not find out why. |
| Background work waits 0.3 s after a publish, and not 2 | **Not shipped.** The pilot 1.55 s against 1.69, in one run each. Only rounds that follow at once gain, and a large cluster's downloads would lose. |

### Coding at a tolerance of 0.1

[Coding in runs](coding-in-runs.md) came after this, and has the newer figures.

A record tries about 13 plans of a few microseconds each, and each let go of the lock. Up to rank 64 they now keep it, with the same bytes.
Seconds for 224 records on 4 cores, as medians of five in turns within one process, or of three at rank 64:

| Rank | Before | Now | Sleeps a record | Now on 2 threads | On 1 | 1 Gbit/s needs |
|---|---|---|---|---|---|---|
| 4 | 0.28 | 0.24 | 26 to 12 | 0.17 | 0.18 | 0.02 |
| 16 | 0.30 | 0.29 | 24 to 14 | 0.25 | 0.35 | 0.08 |
| 64 | 0.66 | 0.66 | 17 to 11 | | | 0.33 |

The runs of one setting differ by up to twice, so only the sleeps are a sure gain. **The target is out of reach.** At rank 64 the native
coder and the Gram matrices alone take 15 ns a value on a busy machine, where the link allows 11, and the same bytes need the same order of sums and no fused products.
At rank 4 those two take 0.3 ms a record, where the link allows 0.36, and the planning in Python takes more than that again, on one core at a time.
Hashing is 6%, so hashing once would not help. Two threads for low ranks were not shipped: a real site also decodes a head of rank 64 for each record, on the same threads.

## Deleting `replay_moves`

A run of traces now ages the cells in one pass, in numpy. At width 4096 with 2% of the cells moving, in turns on a busy machine:

| Traces | In C, one at a time | In numpy |
|---|---|---|
| 1 | 11 ms | 15 |
| 3 | 30 | 37 |
| 6 | 58 | 63 |

One at a time in numpy cost 4 ms more for every trace, a tenth of a site's time. The other native calls of the patch's coder are each a pass over a whole matrix, and stay.

## A Learner's first round

Its first grid comes whole, and it wrote that out at once: 3.8 GB. A whole grid of at most half a bit a weight is now kept as it came, and traces
lead on from it until the matrix's turn. That costs a decoding in each of those rounds. A dense one, as a late joiner gets, is still written.

## At full size

One run each of `python -m benchmarks.pull --matrices 224 --cores 4 --mbit 100 --repeats 4` on a quiet machine, at `d1e29c5`.

| | Seconds from the last byte until ready | CPU s | Written a round |
|---|---|---|---|
| Weights in memory, as a Learner | 0.7, 1.2, 1.1, 1.4 | 30 to 33 | 0.61 GB |
| `pull` | 9.2, 5.8, 2.5, 7.2 | 37 to 39 | 8.55 GB |

**`pull` still misses the 3 s**, and this run is worse than the last one's median of 4.0. Its CPU time is the same in every round, and fits in the
2.5 s of the best, so the others waited. We take that to be the disk, which must sync 7.5 GB, but did not time the syncs. The benchmark's first
version already has a grid, so a Learner's first round is shown only by a test, on a small model.

**Coding at a tolerance of 0.1 still holds back 1 Gbit/s.** `benchmarks/uploads.py --tolerances 0.1` on 4 cores, one run each:

| Rank | 0.4.0 | `d1e29c5` | CPU ns a value | The coding takes |
|---|---|---|---|---|
| 4 | 0.09 Gbit/s | 0.07 | 54 | 0.30 s |
| 16 | 0.33 | 0.27 | 20 | 0.31 s |
| 64 | 0.52 | 0.52 | 19 | 0.63 s |

At 2.8 bits a value, that link allows 11 ns. Ranks 4 and 16 take the same time, so below rank 16 the pace is set by a fixed 1.3 ms a record,
probably the planning in Python. At rank 64 the time is spread over the Gram matrices, the loading of tiles and the symbols. We profiled the coder and did not change it.
