# Renewing the grid only where it pays

## The problem

Most of a national programme's cost is the sites' downloads, and most of a download is the grid's patch. The fold had made that worse: a long pilot round took 1,296 MB in all, where `54fc1d94` took 1,168.
The goals were a quarter less than that release for short rounds and no more for long ones, with nothing lost on the clock. A pilot's disk was to fall from 400 GB to 200, and its fold with it.

**The goals for bytes are met, and those for the disk and the fold are missed.** Two changes did it. A count stays until the residual is a *margin* past its edge, and a long round's patch is *guided* by its spill.

## The limit

A start may be about 0.8 units off before its last rounding. To follow a random walk of `m` units a round that closely takes `log2(1 + m^2 / 0.66) / 2` bits a weight.

| Move, in units | 0.09 | 0.26 | 0.52 | 1.3 |
|---|---|---|---|---|
| The limit | 0.008 | 0.07 | 0.25 | 0.92 |
| A patch of 0.9.0 | 0.14 | 0.37 | 0.66 | 1.33 |

So short rounds were far from it. An unbiased count must move with a chance of the move over the step, and most of those moves are taken back in the next round. Any code that does better lets the grid trail the residual.
A long round is near that limit, but its move has low rank, which the patch did not use.

## Every way, on real factors

Eight sites trained pythia-410m, each on one kind of text, with the product's starts. *Short* is 22 rounds of 100 steps at 3.5e-4 on the last layer, and *long* is 6 rounds of 250 steps at 8e-4 on the last two.
The rates were raised to reach the moves of 200 and 1,000 steps in the time that we had. There was one seed. [The replay](code/grid/renewing.py) merges them on an aged residual, and scales the bytes to Llama 8B.

| MB a round: on the clock, in all | Short | Long |
|---|---|---|
| Finished at once, as in `54fc1d94` | 363, 363 | 1,541, 1,541 |
| A patch in every fold, as in 0.9.0 | 44, 374 | 197, 1,656 |
| The whole grid stays for 2 rounds, and the spill has all moves since | 51, 285 | 263, 1,205 |
| The same for 4 rounds | 71, 236 | 400, 1,003 |
| The guide alone | 44, 374 | 197, 1,280 |
| The margin alone | 44, 255 | 194, 1,585 |
| **The margin and the guide** | **44, 255** | **194, 1,248** |

**Keeping the whole grid for four rounds has the fewest bytes, and lost all the same.** Its figures on the clock are means, and the last round of four has the most. A long round's 400 MB take a clinic's link 32 s, after 54 s of uploads, against a goal of 85.
The spill would also need an SVD of four times the components on the clock, and the fold would have to keep earlier rounds' moves. To send each round's spill only once needs a chain of them, which is a new form of start.

## The margin

A count changes only if the residual is more than the margin beyond its cell. The counts are then exactly the dithered grid of a residual that trails the true one by at most the margin.
So the margin adds at most its own square to the error, and the merger can set it from the survey, before it places anything. No format changes: a site never knew how a count was chosen.

| A random walk at an equal error, bits a weight | No margin | Half the move | The move | Twice the move |
|---|---|---|---|---|
| 0.09 units | 0.144 | 0.112 | 0.089 | 0.065 |
| 0.26 | 0.371 | 0.279 | 0.221 | 0.165 |
| 0.52 | 0.664 | 0.507 | 0.424 | |
| 1.3 | 1.325 | 1.233, and 1.204 at a quarter | | |

We took steps that are 7% finer and a margin of up to an eighth of one. Wider margins gained 1 to 2% more on real factors, and brought a start to 0.966 units.
A margin of at most two moves gave 270 MB on another short run, and one of four 257. Without that cap, a slow drift would reach sites only after hundreds of rounds.

**[An earlier note](grid.md#ways-that-were-not-built) rejected this as biased,** for a margin of half a step. It is biased, by up to a third of a unit in a weight, which is about the lag that a deferred start has anyway.
We trained the 22 short rounds twice with the same seeds, with and without it. The held-out loss fell from 2.676 to 2.385 and 2.386. From round 3 on it was higher by 0.0003 on average, and the difference scattered by 0.0013.

**We feared for the check.** Real moves repeat, so the next one lies along what the grid trails by, and the two errors do not add as squares. The sample measures their sum, so that could cost only time, and every real round was still deferred.
The sample for tiles that are finished at once needed a wider bound on the grid's error.

A rollback must not trail towards the rounds that it takes back, so it has no margin. A discard, or a round that leaves a matrix alone, keeps the counts.

## The guide

The margin alone left long rounds 3 to 4% above the release, and no choice of its constants closed that. But a site that knows the spill knows each move to within 0.3 units, and lacks only its place in the cell.

| Bits a weight, for a move of 1.3 units | |
|---|---|
| The plain patch, with a margin | 1.16 |
| **Given the spill** | 0.67, and 0.17 for the spill |
| The same with a margin around the guess in place of the old count, in a simulation | 0.58, and the spill |

The patch holds its own copy of the spill. To use the one that the site already has would save that fifth, and more in a cut matrix, whose tiles each repeat the basis. But a patch would then need a piece of another version, which may have expired.
The fold codes both forms and keeps the guided one if it is a tenth shorter. If the spill cannot be read, the fold goes on without it.

It costs time off the clock. For 4096 x 4096, coding the patch takes 259 ms in place of 89, and decoding 192 in place of 104, of which 75 are the spill's product.
A site that does not fetch ahead pays that on the clock: 35 to 65 CPU seconds more for an 8B model, against 17 s less of a link of 100 Mbit/s.

## In the benchmarks

These are one layer of the pilot through a real node and a real site, times 32, in round 4 or 5. Each is a single run on a busy machine, so they give bytes and CPU time, and no ready p99.

    exactmerge bench --preset pilot --layers 1 --scale 1 --links none --no-real --pulls 1 --rounds 5 --seed 1 [--long-rounds]

| | `54fc1d94` | 0.9.0 | Now |
|---|---|---|---|
| Short: a site's MB on the clock, in all | 349, 349 | 34, 365 | **34, 214** |
| Long | 1,142, 1,142 | 170, 1,325 | **170, 995** |
| Long: the layer's CPU s at the node, on the clock and in all | | 3.5, 14.7 | 3.5, 18.4 |
| At the site | | 1.4, 3.3 | 1.4, 5.1 |

The short figure is still rising there, since the margin takes some rounds to fill. Over 30 rounds of `benchmarks.deferring` it was 62% of 0.9.0's, which makes 228 MB.

For the national load that script ran one matrix, and its `--at-once` on 0.9.0 stands for the release.

| kB, with the head and the spill | At once | 0.9.0 | Now |
|---|---|---|---|
| Long: 1,000 sites, 5376 x 4096 in two tiles | 2,196 | 2,493 | **1,967** |
| Short: 100 sites, 5376 x 1024, over 60 rounds | 276 | | **206** |

In 500 rounds at 2048 x 1024, every round was deferred, for both sizes of move. Every 25th was judged: the error of promise 4 was 2e-9 at the end, and the worst start was 0.950 units off.

## The disk, and what stands in the way

A pilot keeps version 0, its uploads and room for the next version, which take 103 GB. So 200 GB leave 12 bits a weight for each of nine versions, or 22 if the ninth were that room.

| Bits a weight in a version, 80 rounds after a start at the age of 20 | Short | Long |
|---|---|---|
| The residual's entropy; packing adds about 1.2 | 25.5 | 24.6 |
| The grid, which a folded version holds twice | 4.3 | 8.0 |

That is 4.4 and 5.4 bytes a weight, and more than the manual said. None of these ways was built:

| Way | Gains | Why not |
|---|---|---|
| Round the residual 8 times more coarsely | 3 bits, measured | It would use 80% of promise 4 in place of 10% |
| Store the residual less its grid | 2 to 4 bits, by their entropies | A new format for every reader |
| Derive the fold's grid from the borrowed one and the patch | 4 to 8 bits | A node would have to code a grid for a newcomer or a syndrome |
| All three | 26 bits are left in a short round, or 230 GB even with the smaller room | It still misses |
| A dense residual in every fourth fold, and the exact moves as factors of about 2 GB between | About 200 GB, and a quarter of the fold's time on the disk, computed | A kept version would hold an expired one's residual, and a pinned one for ever |
| A dense residual for the newest version, and factors that lead back from it | About 200 GB, computed | One damaged blob would take all versions, so no rollback could mend it. A pin needs a new job that makes its version whole, and the fold writes more |

Only the room for the next version can shrink with no new format. At a version's usual size in place of the worst, it would save 39 to 46 GB, and a round that needed more would fail for want of room. Even with none at all the pilot takes 303 GB.

The fold moves about 63 GB, which at 125 MB/s is its 514 s. Of those, 38 are reads of the base, the last residual and its grid, and every way that renews a grid needs them.
So a design that meets the disk's goal has to give up that a version is self-contained. The last row is the one that keeps retention's promise, and is where we would begin.
