# What comes before an upload's first byte

## The problem

Coding at a tolerance of 0.1 held back a link of 1 Gbit/s at every rank ([small cases](small-cases.md#coding-at-a-tolerance-of-01)), and ninety
whole clients at one node took 1.27 to 1.39 times what their links need ([one machine](one-machine.md#crowds)). Both are time before the first byte.

At 2.8 bits a value that link allows 4 cores 11 ns a value. At rank 4 that is 0.36 ms a record, of which only 0.09 may hold the interpreter's lock.

| By `perf` on one thread | Rank 4 | Rank 64 |
|---|---|---|
| Native coder | 30% | 75% |
| Interpreter and numpy | 53% | 14% |
| Hashing | 9% | 6% |

At rank 64 the Gram matrices take 224 multiply-adds a value. Their inner loop does 90 billion a second, where a core's peak is 83 at its base clock
and about 130 at most. So a third of the coder was at its roofline already, and the waste was around it.

The benchmark also left out the largest cost of a low rank. A real site decoded the whole head of each matrix, which takes 3.7 ms, to use 4 of its 64 components.

## What each change gains

On 4 cores of a busy machine, where one setting's runs differ by up to twice. Times are for 224 records at 0.1.

| Change | Without | With |
|---|---|---|
| Alike records are planned in one array call, and coded in one native call. The bytes stay the same. | 0.20, 0.23 and 0.52 s at ranks 4, 16 and 64 | 0.07, 0.12 and 0.41 |
| A plan begins where the last ended, and only gets finer | 6.5, 5.4 and 4.1 plans a record. An eighth of those of rank 4 were coded twice. | 3.5, 2.4 and 2.4, and none twice |
| `has_moved` first compares four values as Python floats. A gateway gains too. | 71 µs a record under the profiler | 5 |
| A record is hashed in its run, and a small one as one copy | 73 ms of CPU at rank 4 without the copy | 65 |
| Symbols are counted after a tile of every component, and not of each | 5.8 and 12.2 ns a value at ranks 16 and 64, in turns | 5.5 and 11.7 |
| A site decodes only the components that it started from | 3.7 ms a head | 0.2 at rank 4, and 0.7 at 16 |
| The outbox is synced while the upload is sent | [Below](#ninety-clients) | |

The old plans looked for an error within 2% of the budget. A step has four bits of fraction, so at rank 4 the error jumps by more than that, and the
search ended on either side. The new ones cost at most 0.4% more bits in 4,800 random records of ranks 1 to 16, and at most 0.3% in real training
(`code/upload_samples.py` on `code`, three rounds: 2.532 bits against 2.525 at rank 4, and 1.992 for both at 64).

The C grew by 37 lines, which take lists of jobs. The planning stayed in Python.

## What lost

| Tried | Result |
|---|---|
| Fused multiply-adds | 4% at rank 64. This processor adds in pipes of their own, and one without the instruction could not make the same bytes quickly. |
| Gram matrices in runs of 1,024 values, or their lanes summed four at once | 1 to 2%, within the noise |
| rANS with plain loads for its gather, or a whole store for its masked one | 0 to 4%, likewise |
| Runs of 2^19 to 2^21 values, to stay in the cache | 0.33 to 0.29 s at rank 64, against 0.28 with 2^22 |
| Hashing a coded record in pieces so small that BLAKE3 keeps the lock | No gain. With no hashing at all, rank 4 took 41 ms against 49. |
| Sending while coding | Not built. An upload's name is the hash of its header, and that holds every part's hash. A node checks each part against it as it comes, and a cut upload resumes by that name. So it needs a second protocol beside the one that 0.4.0 speaks, to save at most half a second of a round. |

## The result

`benchmarks/uploads.py` on 4 cores, in Gbit/s, three runs in turns on each machine. The second ran nothing else, but its cores were slower:
the decoder, which is unchanged, took 4.5 ns a value there against 2.8.

| | Rank | Before | After |
|---|---|---|---|
| Tolerance 0.1, first machine, busy | 4 | 0.11, 0.08, 0.11 | 0.37, 0.36, 0.45 |
| | 16 | 0.33, 0.35, 0.41 | 0.90, 0.91, 1.08 |
| | 64 | 0.68, 0.57, 0.87 | 0.86, 0.71, 0.87 |
| The same with `--heads` | 4 | 0.05, 0.04, 0.06 | 0.21, 0.25, 0.30 |
| | 16 | 0.21, 0.18, 0.27 | 0.56, 0.50, 0.73 |
| | 64 | 0.49, 0.40, 0.60 | 0.47, 0.57, 0.68 |
| Tolerance 0.1, second machine | 4 | 0.09, 0.08, 0.08 | 0.35, 0.36, 0.41 |
| | 16 | 0.33, 0.30, 0.31 | 0.74, 0.63, 0.83 |
| | 64 | 0.60, 0.45, 0.51 | 0.59, 0.47, 0.56 |
| Lossless bfloat16 there, the slowest lossless case | 4 | 0.46, 0.52, 0.49 | 1.42, 1.40, 1.42 |

**Lossless coding now keeps up with 1 Gbit/s, heads aside. Coding at 0.1 still does not.** At rank 4 it is 30 to 40 ms late, and about a third of its
CPU time still holds the lock. At rank 64 there is no sure gain: the cores set the pace, and 40% of their time is sums at the roofline.
In the first machine's quiet moments ranks 16 and 64 reached 1.5 and 1.2 Gbit/s.

## Ninety clients

`benchmarks/flow.py senders --coding --nodes 1 --rounds 1`, with each step of a push timed, in turns on 32 idle vCPUs. Steps are the median client's seconds.

| | Before | After |
|---|---|---|
| Connecting, and fetching the manifest | 0.47, 0.46, 0.46 | 0.45, 0.46, 0.44 |
| Hashing and coding | 1.52, 0.78, 0.69 | 0.72, 0.75, 0.72 |
| Writing the outbox and the history | 1.13, 1.08, 1.09 | 0.37, 0.56, 0.52 |
| From the request to the receipt, where the link needs 17.4 | 19.7, 19.4, 19.6 | 19.4, 19.4, 19.4 |
| The last client's first byte | 4.6, 3.5, 3.5 | 2.4, 2.5, 2.4 |
| Times what the links need | 1.39, 1.28, 1.31 | **1.26, 1.26, 1.24** |

We had blamed the coding, but the sync of ninety outboxes on one disk took longer. It now runs beside the upload. The outbox has the bytes before
the first one leaves, so a kill loses nothing. Its name is durable by then, so a push after a power cut knows that an earlier one may have counted, and codes
the same bytes again. A push returns only once the bytes are durable too. That was [undone later](bugs/outbox-synced-late.md), for safety.

**The goal of 1.2 is still missed, by 0.6 s or more.** We suspected the node's syncs, since it syncs an upload after 32 MiB and reads no more of it
meanwhile. Timing each step at the node showed that this was wrong. On those 32 vCPUs, in two runs of each, with the median client's seconds:

| The node syncs | In those syncs | From the last byte to the end | Times what the links need |
|---|---|---|---|
| After 32 MiB, as it does | 0.05, 0.12 | 1.1, 1.5 | 1.32, 1.27 |
| After 4 MiB | 0.09, 0.09 | 1.5, 1.4 | 1.25, 1.25 |
| After half of what is left | 0.11, 0.09 | 1.3, 1.5 | 1.24, 1.23 |

The very first run was the machine's first, and coded in 1.9 s where the others took 0.7. In the second run of each, the clients kept their folders until
all had ended, in case deleting them held up the disk. That changed nothing. The 32 MiB stay, since the tail is no shorter without them.

No link idled between its first byte and its last. The goal allows 3.5 s around those, and in the five warm runs they went to:

| | Median client's seconds |
|---|---|
| Connecting, and fetching the manifest | 0.45 |
| Coding, ninety at once | 0.7 |
| The outbox and the history, on one disk | 0.3 to 0.5 |
| All that comes before the first byte | 2.0 to 2.2. The last client took 2.5 to 2.7, and once 3.7 |
| After the last byte: reading it 0.3, checking 0.4, syncing 0.2, the ledger 0.3 | 1.3 to 1.5. With two clients it is 0.3 |

Each of those last steps is several times as slow as on an idle node, because the only node begins to merge the first uploads while the last still wait.
With the merge held back until the close, the tail fell from 1.8, 1.5 and 2.6 s to 0.9, 1.0 and 1.1, in turns on 8 cores of a busy machine.
That would about meet the goal, but would move the whole merge behind the close, where every site waits for it. So it is not shipped.

## How near coding is to its roofline

At 2.8 bits a value, 1 Gbit/s allows each of 4 cores 11.2 ns a value, or 29 cycles at 2.6 GHz. The least cycles are counted from each step's instructions,
roughly, for a core that has no second thread. The measured ones are shares by `perf` of 13.6 ns at rank 64 and 14.6 at rank 4, on a busy machine with AVX-512.

| Cycles a value | Least, at rank 64 | Measured | Measured at rank 4 |
|---|---|---|---|
| Gram matrices, for the update's norm and the error | 7 | 12 | 2 |
| Predicting, rounding and counting symbols | 3.5 | 6 | 7 |
| Reading and transposing the factors and their start, twice | 1 | 3.5 | 5 |
| rANS | 1.5 | 3 | 4 |
| Hashing | 2 | 2.5 | 4 |
| Plans, the interpreter, copies and the kernel | 0 | 8 | 16 |
| All | 15 | 35 | 38 |

With AVX2 the least is about twice as much, which is the whole allowance. At rank 4 the interpreter's lock is the limit: one thread takes 92 ms, two
take 64 and four 70. The profile is flat, and **this second attempt gained 3%**, which whole uploads do not show: in turns on a quiet machine with
AVX2, ranks 4, 16 and 64 made 0.34, 0.66 and 0.57 Gbit/s before, and 0.35, 0.70 and 0.57 after. The first four rows below are of the coder without its hashing, in turns in one process.

| Tried | Result | Kept |
|---|---|---|
| A block's lanes summed four at once, in the same order | 3% at rank 64, 1% below. The first attempt's noise had hidden it. | Yes |
| Table entries looked up ahead of rANS, and whole stores | 2 to 3% at ranks 16 and 64, and 2% slower at 4 | No |
| Gram matrices in runs of 256 | 1 to 4% slower | No |
| Fused multiply-adds throughout | 3, 5 and 9% at ranks 4, 16 and 64, but the bytes would depend on the processor | No |
| Four runs in place of eight | 58 ms against 66 at rank 4, and 124 against 118 at 16 | No |
| Hashing each record in one call, or without its copy | Within 5 ms either way. With no hash at all, rank 4 still takes 37 ms, where the link needs 20. | No |
| A decoded head is transposed from a padded copy | 0.16 ms against 0.83, which is a tenth of a head's decoding | Yes |
| Leaving out the error's cross term, which is about 1/4096 of it | Not built. It would save a tenth at rank 64, and make the stated error an estimate. | No |

What a site waits for is [the whole push](earlier-figures.md#050s-push-on-a-fast-link), which also decodes the heads and waits for the node's checks.
