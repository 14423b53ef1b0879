# Keeping a merger's cores busy

Figures are from a machine of 32 cores at a load of 40 to 75, one run each unless said. So they are CPU times and counts of threads at work, and wall times are about twice what the node alone would take.

## The problem

A layer of a 70B model was finished on 1.05 of 6 cores, and a small model's close waited 27 s behind a large one's.

## Idle cores join

Whether to spread a matrix over threads was decided by counting matrices, before the work began. That is wrong at the end of every wave and of every round, when the last task runs alone.
Now each call spreads its items, the caller works through them itself, and before each item it takes on a core that has fallen idle. A caller that waits for its helpers counts as idle, so calls can nest.

| | Threads at work from the close to the publish | The node's CPU for the round |
|---|---|---|
| A 70B layer, 3 sites, 6 cores | 5.8 | 29 s |
| 56 matrices of 4096 x 4096, 8 real sites, 6 cores | 5.5 | 32 s |

A claim on the memory shrinks to the result's size once that is made, so the next tile begins while the last is synced and copied. Heads go first, since tiles wait for them.

An heir that sums a single tile of 21504 x 5376 is the hard case, since only one core can stack (`python -m journal.code.inherited_tile 4`):

| Decoding | Cores at work, of 4, for one tile | For a head | For the whole matrix |
|---|---|---|---|
| One run for each idle core, and then stack them | 2.5 | 2.1 | 3.0 |
| The same, while the last runs are stacked | 2.3 | 2.3 | 3.2 |
| Two runs for each idle core | 2.4 | 2.7 | 3.3 |
| **Sixteen runs if any core is idle** | 2.7 | 2.7 | 3.4 |

We expected the overlap to fill the cores. A profile showed that a fifth of a tile's time went into sealing and packing a batch on one core, which comes once in thirteen runs.

## Reading the previous version

A tile needs 4.9 bytes a weight of it. CPU in ns a byte, for a piece of 48 MiB that is not in the page cache. Its hash takes 0.3 more.

| Way | CPU | Outcome |
|---|---|---|
| Steps of 2 MiB, joined | 1.89 | That is 11 ns a weight with the hash, beside about 27 for all the arithmetic. Most of it is fresh small pages, twice. |
| Into one buffer of huge pages | 0.70 | Shipped, though with a copy of each step, so that one function still makes all reads. |
| Direct I/O | 0.19 | Not taken. Some file systems refuse it, so it needs a second path. |
| **Keep the node's own result from the last round** | 0 | Shipped. The same node is dealt the same shards, and pieces are known by their hashes, so a stale one is never used. |

Reading ahead remains for a first round, a restart and an inherited shard. The stored bytes are held and not the decoded ones, which are nearly three times as large.

Having glibc use huge pages (`hugetlb=1`) cut the cost of fresh memory from 0.85 to 0.29 ns a byte in isolation. In a round of 14 matrices it changed nothing: 8 CPU s in each of three rounds,
as with `mmap_max=0` and with neither. numpy already asks for huge pages.

## Turns

Cores, results in flight and memory each go to the model that holds least. That alone would still make a small model wait for one tile at each step, and for many seconds behind a matrix without tiles.
So a model that wants little may also use a reserve: two more threads, and 1/144 of the memory for each of sums and results.
Beside a layer of an 8B model, the slowest close of a small one took 0.3, 0.4, 0.9, 1.0 and 1.3 s in five runs (`python -m benchmarks.side_costs small-model`). We did not trace the longer ones.
The large model now finishes so soon that the two seldom meet, so the benchmark gives it twelve rounds.

## What is left

This machine's disk writes 0.6 to 0.8 GB/s, and a result takes 2.9 bytes a weight. That is 4 to 5 ns a weight, as long as six cores need for the arithmetic. More cores on one such disk would gain nothing.

With 1,250 sites on the national slice of three nodes, the sums ended 0.1 s after the close. A node lost at the close put the publish at 30 s, of which the two heirs summed for 21.
On three nodes each inherits half of a node's round, so that is a matter of products and not of waiting.

## Later changes

| Change | How we knew | Gain by itself |
|---|---|---|
| The node keeps its grids decoded as well, for one more byte a weight | Decoding them was the largest step that a round repeats | 1.3 to 1.9 ns a weight on an AMD EPYC core |
| The flags' contexts have an allocation of their own | With the words, it was just over the 32 MiB from which glibc maps fresh pages | 0.2 ns there, and nothing in an aged round |
| `-fno-trapping-math` | Two loops of the head's patch were vector code only with AVX-512. One took 23 ns a value | Not timed alone. That loop was 0.7 ns a weight at 4096 x 4096, on a Xeon |
| A tile completes its sum while its head is made | A head of 21504 x 5376 takes 0.7 s of one core, and each tile's last products and check, of 0.4 s, waited for it | Not timed alone. At most the head's time |
| A head's priority no longer keeps a small model from the reserve | By reading: a claim that did not fit stopped all behind it | The slowest of 40 closes took 0.40 and 0.54 s in two runs on the busy Xeon. Those are too few to rule the longer waits out |

With the first two, `benchmarks.finishing` went from 11.3 to 9.5 ns a weight in a young round, and from 13.4 to 11.0 in an aged one. These are medians of three on the EPYC, which is twice as quick as our busy Xeon.
With all five, three runs of `pilot` in turns went from 8.6, 6.6 and 8.0 s to 6.3, 5.2 and 5.9 s, and from 37, 32 and 28 CPU s to 29, 25 and 28. Its residuals take 3.1 GB, which is 4 to 5 s of a disk like ours.

Packing each run by its entropy, and not by its largest value, would save a computed 1.2 of the residual's 26 bits. We did not build it.

Noisy runs had suggested that `stand-in` was slower than with 0.6.0. It is not. In three runs in turns on the EPYC, its turnaround p99 was 17.0, 17.2 and 16.8 s against 20.5, 19.6 and 20.9,
with 229 to 234 CPU s against 253 to 270. Its probed error was 3e-7 to 4e-7, where 0.6.0 had 2e-7. We did not trace that.
