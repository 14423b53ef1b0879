# What a record costs a node

The test for weight decay runs in the native pass over a run, and lossless records decode by vectors. One large node takes in 2.5 times as many records as `54fc1d94`.
Both goals are missed: it takes in 1,350 records a second against 10,000, and `stand-in` is no quicker.

## The problem

A node used about two cores for its intake, however many it had. `is_only_decayed` made about 15 numpy calls for each record, and each call on a row of over 500 values lets go of the
interpreter's lock. An upload of 28 records woke the node's threads 1,150 times, against 170 in 0.7.0, and that function had half of the checks' samples under the lock.

## The options

| Option | Verdict |
|---|---|
| A native bound that clears most records, with numpy for the rest | Not built. A frozen A, or a short round, would take the slow way for every record |
| **The whole rule in C, in the pass that measures a run** (`native/decay.h`) | Chosen. A trained record leaves it after one row. The numpy rule is now its twin in `test_decay.py` |
| The other checks in C too | Not built. They are scalar comparisons with their messages, under 20 µs a record, and never let go of the lock for an ordinary record |
| The checks in the workers | Not built. Each would need the heads, and the checks now have only a fifth of the samples under the lock |
| Several gateway processes on one port | Not built. It is the way on with the lock, since the loop has half of those samples |

We also gave 6,000 drawn records to the gateway's checks of 0.8.0 and to these. A tenth had a bit flipped, and 2,500 were refused. Every verdict, message and norm was the same.

## Each change by itself

Microseconds for a record of the benchmark's mix of ranks, on one thread of a busy Xeon ([the script](code/intake_rates.py)). For the last four rows, old and new took turns within one process.

| Change | Measure | Before | After |
|---|---|---|---|
| The test for decay in C | Under the lock, lossless, 1024 x 1024 | 122 | **36** |
| | The same, rounded | 101 | **58** |
| Raw bits by vectors, and the coder's states in registers | Decoding, lossless, AVX-512 | 168 | **141** |
| | The same with AVX2 | 193 | **181** |
| | Rounded, 21504 x 5376 | 1,440 | 1,424 |
| No half-empty tiles in the left Gram matrix | Measuring, 21504 x 5376, AVX-512 | 1,302 | **1,160** |

## In rounds

`54fc1d94` under today's load took three turns with `c1475e67`, on a VM of 32 AMD EPYC cores with AVX2. The latter also has other work on uploads and merges.

| Goal | Measure | `54fc1d94` | `c1475e67` |
|---|---|---|---|
| `large-node --sites 600 --rounds 1` | Records a second | 546, 537, 561 | **1,392, 1,353, 1,307** |
| | The node's CPU for an upload, ms | 117, 110, 107 | **69, 74, 75** |
| `stand-in` | Turnaround p99, s | 29.5, 34.4, 32.4 | 28.6, 33.7, 32.7 |
| | The nodes' CPU, s | 352, 383, 357 | 333, 377, 347 |

**We had blamed the test for decay for the slow `stand-in`, and were wrong.** Its eight nodes have eight locks. 0.7.0 already took [either 17 s or 28](cost-after-0.7.0.md#on-a-quiet-host), and all six rounds here are of the slow kind.
The nodes used about 12 of the 32 cores, and the benchmark called its load a limit each time. [The cause is the disk that they share](stand-in.md).

## What failed

| Idea | Result |
|---|---|
| Measure each record straight after decoding it, while it is in the cache | No clear gain with runs of one record: 356 and 412 µs before, 339 and 355 after, and no change at width 1024 |
| Prefetch every row of a head's next tile | Decoding took 4 to 6% longer. For ranks under 16 alone it took 1 to 2% longer |
| Build a counted record's units and jobs with fewer calls | 6 µs less of a merger's 115, and nothing that we could see at the gateway |
| Hand the merger what the gateway has decoded | Computed. Counts take 8 bits where the code takes 3.7. Moving those bytes costs a third of the decoding or more, and doubles the traffic between nodes |
| Lossless products in int8, by slices | Computed. Float64's precision takes about 28 products, and AMX is only 15 to 19 times as quick as the float64 kernel |

## What stands in the way

Ten thousand records a second on 8 cores leaves 0.8 ms for each. A lossless one of 1024 x 1024 takes the node 2.6 ms, and its float64 product alone takes 0.8 at 42 GFLOPS.
Without any merging, the checks, hashes, copies and the loop take 1.3 ms on the Xeon. So the cores allow 3,000 a second, or 6,000 if the sums waited, which would only move their time past the close.

The node gets 45% of the former, because it keeps fewer than 4 of its 8 cores busy. Of the samples under the lock, the loop has 48%, the checks 21%, the merger 16% and the disk's threads 14%. No line of ours has over 5%.
