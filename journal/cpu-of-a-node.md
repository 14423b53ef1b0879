# Where a node's CPU goes

Products are a third to a half of it, and [those are now quicker](paired-products.md). No other item has over a tenth, and most attempts on them gained nothing.

## The profiles

The first three columns are `perf` over all nodes of a small run, from the start of round 2 until its publish, on four cores of a busy Zen 5, before any change. Each is a share of the nodes' CPU.
Such runs keep each record's work, but have more sites for their bytes than the real shapes, so they overstate Python and TLS.

| | Rounded | Lossless | Stand-in |
|---|---|---|---|
| The run | 1,200 sites, 4096 and 21504 by 5376, TLS | 400 sites, 6 of 4096 x 4096, TLS | 400 sites, 28 of 1024 x 1024 |
| The nodes' CPU, s | 29.3 | 37.1 | 21.2 |
| Products, with packing | 26% | 45% | 19% |
| Stacking and the linear sums | 3% | 1% | 2% |
| Decoding, twice | 12% | 4% | 8% |
| The checks' Gram matrices | 2% | 1% | 2% |
| Heads and finishing | 7% | 5% | 4% |
| Python | 16% | 15% | 29% |
| TLS | 11% | 9% | |
| Hashing | 1% | 1% | 3% |
| Copies and `malloc` | 4% | 4% | 5% |
| The kernel | 14% | 12% | 22% |

These are one Zen 4 server of each real run, as shares of its four cores during the uploads. The national run already had the integer products in pairs.

| | Ten national layers | The brief's size, lossless |
|---|---|---|
| Products, with packing | 32% | 32% |
| Decoding | 10% | 4% |
| The checks' Gram matrices | 4% | 2% |
| Python | 8% | 6% |
| TLS | 3% | 5% |
| The C library; of that `malloc`'s search | 5%; 3% | 4%; 1% |
| The kernel, with the machines' tunnel | 22% | 30% |
| Idle | 12% | 14% |

The loop's Python is flat. In the stand-in no function of ours has 2% of it by itself, and the largest needless one, the limits on an upload's parts, takes 0.2 ms an upload.

A small pilot spends four fifths of its node's CPU in the fold. The largest item there is the residual's float64 product, with a fifth, and it runs at three quarters of the core's limit.

**A small round does not cost more than on 0.10.1.** [The CPU for an upload](cost-of-0.11.0.md) is counted until the close, which now comes later, so more of the sums fall before it. That is our reading; what we measured is the whole round.
Four rounds of 20 sites on three nodes took 4.1, 4.3, 4.6 and 4.1 CPU s on 0.10.1, and 4.4, 4.1, 4.4 and 4.3 now.

## Records with large heads stay on the thread

[A worker maps the heads for each call](checks-in-workers.md). A national head has 2 MB, so that took 340 µs for each record, or 5% of the nodes' CPU in a run with paced links. Heads over 512 KiB are now judged on the thread.
A node gets at most some hundreds of those records a second, which its lock can bear.

With 300 sites and 40 matrices of 8192 x 128, the workers and the checks together took 15.2, 13.9 and 14.7 CPU s before, and 15.4, 11.9 and 13.8 after. The page faults are gone from the profile, but the whole is within the noise.

## What failed

| Idea | Result |
|---|---|
| [Find a rANS symbol by a search in registers](code/searched_symbols.patch), since AMD's gather takes 0.42 ns a value | Decoding took 2.38 ns a value in place of 1.95. Each step waits for the one before, and the search's chain is longer than a gather |
| Pop the next tile's symbols while this tile's values are made | 0 to 9% slower |
| Turn the head's columns with AVX-512 | 3 to 5% of the decoding. That step waits for memory. Not kept |
| Fill the Gram matrix's rows in one pass | 4% of the measuring. Not kept |
| Fetch the next components while packing counts, in place of the next positions | Packing took a quarter longer |
| Hash and read parts of over 32 KiB on threads | The sockets to the workers took 0.8 s in place of 1.2, of 21 to 24, and the whole was no less. [The workers were chosen for the lock](short-calls.md), and not for CPU |
| `malloc`'s thread caches | 1.8 s in `malloc` in place of 1.6 |
| The heap in huge pages (`glibc.malloc.hugetlb=1`) | No change in a small stand-in |

## Not tried

| Idea | Why not |
|---|---|
| Keep the sums' pages between rounds | Clearing pages is 1.5% of a national server. The memory plan lends that memory to other work between rounds |
| Taller tasks, which pack the right side less often | Computed: 0.4% of a national server, and fewer tasks to share at the close |
| Lossless products as int8, by residues | Computed: 24 bits take seven products, and int8 is only eight times as quick as float64 |
