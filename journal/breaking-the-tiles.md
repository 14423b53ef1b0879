# Trying to get a wrong answer from the tiles

Release 0.7.0 rewrote nearly all of the arithmetic: [sums by tiles](sums-by-tiles.md), [heads from factors](head-from-factors.md),
[finishing by strips](finishing-by-strips.md) and [the sampled check](sampled-starts.md). A model-run review by a non-author then tried to break promises 4 and 6.

It found two faults, and neither by a random run: [a second attempt dropped a round's update](bugs/second-attempt-drops-the-update.md),
and [a head gave a site's update away](bugs/head-gives-the-heaviest-site-away.md). The sums themselves held.

## Random rounds through the merger's functions

Each case drew a shape from 1 x 70 to 2100 x 1027 or 40,000 x 33, one to five tiles, a head's rank up to 256, a dtype, and the instruction sets.
The original weights were normal, zero, constant or of rank 1, or had outliers, zero rows, or a tile down to 1e-38.
A round trained all rows, a few, or all but one tile. Or it cancelled, erased a tile, undid an earlier round, dropped the head, rescaled its factors by up to 1e12,
sent counts, sent factors from 1e-40 to 1e9, or rolled back. The head's node had a random set of the tiles, and each tile was summed by itself.

The exact weights were kept in long double. Each tile's start was folded at up to three ranks, on all three instruction sets and by the slow path,
and the bytes had to agree. The audit's comparison ran on every round, and the full check on every answer of the sample.

| Cases | Rounds | Heads given up | Dense bases | Worst error against promise 4's 1e-6 | Worst start, in units |
|---|---|---|---|---|---|
| 1,278 of 6 to 10 rounds | 11,222 | 377 | 1,707 | 3.0e-7 | 0.991 |
| 26 with several strips, on three threads | 104 | 11 | 20 | 2.1e-7 | 0.970 |
| 8 of 300 rounds | 2,400 | 87 | 568 | 1.5e-7 | 0.970 |
| 2 with two tiles of 3072 x 5376 | 6 | 0 | 0 | 0.7e-7 | 0.949 |

## The sample

We followed the proof line by line against the code, and found no gap. In the runs above the sample only ever passed a grid, so we also gave it 1,704 grids
whose steps were up to four times too coarse. It passed 1,071, rejected 246 and left 387 in doubt, and never differed from the full check.
The worst that it passed was 0.968 units off, and the best that it rejected 1.06. The largest term that we drew was 0.64 of its bound.

## The coders

The tests of the arithmetic and the codec pass under the address and undefined-behaviour sanitizers. We also coded 160 grids, from one cell to 8 M, whole and as patches.
Sanitized portable, AVX2 and AVX-512 builds wrote the same bytes. They and release 0.6.0 read each other's streams. The three agreed on 5,000 damaged streams too.

## A real cluster

Models of 13 odd matrices ran 10 rounds each on three nodes, with cut embeddings, cut extras, groups, exclusions and rollbacks, and some with rounded uploads.
After each round we compared a newcomer, a site that skips rounds, one that takes sparse changes in memory, and curl. The audit and all three exports were checked too,
the LoRA export against an exact SVD. Nothing failed.

## Wrong guesses

- We expected a tile with no update beside a moving head to drift. Its residual is then not rounded, so it takes only float64's error.
- We expected a tile that was recorded against a head which is later given up to stay listed as done. Overwriting any result makes the nodes look at all of them again.

## Not tried

No run had an ARM processor, or subnormal numbers flushed to zero.
