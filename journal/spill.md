# The spill, and promise 6 without the weights

[The fold](fold.md) tells how a version is published before its residual is made. This note has the arithmetic: what sites get in the meantime, and how the merger knows that it is enough.

## The problem

A deferred start has the grid of the last version's residual, so it lacks this round's move. An aged start was already 0.95 units off, and real rounds move the residual by 0.25 to 1.4 units.
So most of a long round's move must be sent some other way, and promise 6 must be shown to hold for the result. Neither may read the weights: an 8B model's base and residuals take about 40 GB, which a pilot's node has on a slow disk.

Unless a figure says otherwise, it is from `python -m benchmarks.deferring`, for one matrix of 4096 x 4096 and 8 sites of rank 16. *Short* rounds move the residual by 3e-5, and *long* ones by 1.5e-4.
Times are CPU ms on a shared Xeon at a load of 25 to 70, and are the least of 3 to 6 rounds. They scatter by about 15%.

## What it gains

| | Short, at once | Short, deferred | Long, at once | Long, deferred | 24 sites, long, at once | Deferred |
|---|---|---|---|---|---|---|
| The node on the clock, after stacking | 638 | **104** | 871 | **165** | 1,181 | **489** |
| Stacking or summing | 6 | 6 | 6 | 5 | 239 | 16 |
| The fold, with the next baseline | | 547 | | 755 | | 996 |
| kB on the clock | 875 | **105** | 2,777 | **546** | 2,781 | **1,366** |
| kB in all | 875 | 914 | 2,777 | 3,243 | 2,781 | 4,075 |
| Components of the spill | | 0 | | 112 | | 366 |
| A site decodes the spill | | 0 | | 9 | | 28 |
| A site folds a start of rank 16 | 47 | 41 | 49 | 54 | 47 | 88 |

| One change by itself | Without | With |
|---|---|---|
| The head from Gram matrices, which the lag's norm then reuses | 130 | 104 |
| 24 sites stay stacked, long rounds | 3,601 + 209 | 489 + 16 |
| One SVD for head and spill: the basis | 39 | 21 |
| The spill's product with VNNI: a site's start | 86 | 54 |
| A grid that is 5% finer, short rounds: the node; kB on the clock; the patch's kB | 160; 268; 731 | 104; 105; 809 |
| Drawing inside the baseline's one pass | 290 | 120 |

In 500 rounds at 2048 x 2048, every round was deferred, for both sizes of move. Every 25th was judged at five ranks. The error of promise 4 was at most 1.4e-8 of the 1e-6 allowed.
The worst start was 0.951 units off, in round 25 of the short rounds. That fell as the weights grew, and the head ended at 59% and 96% of the weights.

**Real factors.** [Eight sites](code/spill/real_factors.py) trained four matrices of SmolLM2-135M, for eight rounds of 150 steps at 2e-3. Their factors were then widened four times.
The moves were 1.1 to 1.8 units, and the heads grew to 56% of the weights. All 32 tiles were deferred, with 84 to 102 components, and the starts that we made were at most 0.952 units off. A spill took 12 to 18% of its patch's bytes.
At 200 steps and 3e-4, none of those matrices needed a spill in four rounds.

**A crowd.** 5,000 rounded uploads with five heavy sites were summed on 5376 x 4096, in two tiles. At 1e-5 no spill was needed. At 6e-5 the head's node had only one of the tiles, and both were deferred
with 88 components. They took 248 kB beside a head of 324, where the patch takes 1,936, and the starts were 0.953 units off. At a load of 90, the check took 11 ns a weight, or 19 with the spill, and the basis 27 for each weight at hand.

## The spill

| Option | Verdict |
|---|---|
| The sites' own factors, rounded | They give each update away. |
| bfloat16 factors behind the head, in one piece for each matrix | It needs no new kernel. But a tile on another node would need its rows from the outline, which [shows the heaviest sites](bugs/head-gives-the-heaviest-site-away.md). |
| Both factors for each tile | The right factor would go out with every tile. That is 1.7 to 5.8 times the values, for the shapes of the 8B and 27B models. |
| **A basis for each matrix, and coefficients for each tile** | Chosen. Any tile's rows span the heavy sites' rows, and each tile fits its own move by least squares. A tile that fails is finished at once, and troubles no other. |
| A step for each component | It allots the error best. One step for all makes the product exact in int8, and for a flat spectrum it costs under a tenth of a bit by our estimate. |

With one step, a component's error goes with its singular value. The merger prices each number of components by the counts' entropy, adds a quarter of a bit for the sites' work, and takes the cheapest.

**The head is rounded more finely** when that saves a spill, or when there is one anyway. Its rounding error has twice its rank, so it is dearer to spill than to avoid. That takes a long round's head from 123 to 183 kB.
What is left is bfloat16's own error, which is 0.24% of the head. Once that passes 0.6 of the squared lag, a second SVD runs on the move itself, and the spill mends the head too.

**It depends only on the mean.** An SVD of Gram matrices works in the sites' own coordinates, and two things could show those. One is each vector's sign, which a seeded random vector now sets.
The other is a tie: two sites with orthogonal updates of equal strength would come out as they went in. So some columns count up to 1% more, which is still a function of the mean, and far above rounding.
A test shares one such mean among two sites in two ways, and gets the same head and spill.

## The check

[The sample](sampled-starts.md) that checks a finished tile draws entries in proportion to a bound, which has the head in it. It reads all weights to sum those bounds, and then the residual at each draw.

| Option | Verdict |
|---|---|
| The triangle inequality, from the last grid's error | 0.91 and a lag of 0.3 are over 1. It would need a grid that is a third finer. |
| Add the squares, as if the three errors were independent | They are for honest weights. But the dither is public, so that proves nothing. |
| A new dither for each version | Every weight's bits would change in every round, and a hash of 32 bits proves nothing either. |
| The same sample, on the clock | It reads the base, the grid and the residual. |
| Draw ahead, and bound the lag and the tail by their factors' norms | That bound is the nuclear norm, times the heaviest row and column. By our count it needs 70,000 to 400,000 draws. |
| **Draw ahead, and let each term give up their squares** | Chosen |

The draws are secret, so they may be made before the round's inputs exist. They are the *baseline*. Only the bound needs a new argument.

Take one entry. Let `g` be the grid's error, `d` the lag, `s` the spill, `t[k]` the tail, `e[k]` the start's error, and `x` the base plus the grid's value. Let `w` and `u` be the units of the last and the new merged weight, and `eps` the unit of 1.
Whatever the dither, the last rounding moves a value by less than `eps` times its size. So with `y = |g| + eps |x|`,

    |e[k]| <= y + |d| + eps |s| + eps |t[k]|

Choose multiples `L`, `S` and `T`, and let `K = 1 / (1 - 1/L - 1/S - 1/T)`. By Cauchy and Schwarz,

    e[k]^2 - L d^2 - S (eps s)^2 - T (eps t[k])^2  <=  K y^2

The right side is known before the round. The sums of the three squares over the tile are known after it, from Gram matrices or from one pass over a dense sum.
So the entry's *term* is that left side, less `g^2`, plus `w^2 - u^2`, and its limit has those known sums taken off. The mean is unchanged, and only the scatter grows.
A term can be very negative, which the bet allows: it needs a bound on one side only.

Entries are drawn in proportion to `y^2 + w^2 / 2` plus a typical squared unit, at the points of a Poisson process. That takes one pass, and the draws are independent however many they turn out to be.
The multiples are chosen on the clock, from the sizes of the lag and the head. Float32's rounding of the tail, a pulled `B` and the residual's rounding at the fold go into an allowance, as before.

A short round takes about 36,000 draws and a long one 60,000, of the 80,000 to 110,000 that are kept. A grid from an earlier release leaves less room and takes up to 94,000, so it gets 1.6 times as many.
A node's sums could push baselines out of its memory, which put a dense read back on the clock. So sums now wait for each other first, while baselines take up to a sixth of that memory.
If the draws run out, the tile is finished at once. Two nodes can therefore choose differently near the limit, and the first result wins.

The tests check that the terms add up to the errors of the starts that sites make, that no term is over its bound, that the known parts cancel, and that each batch is drawn by the bounds.
About 4,000 rounds of random harsh histories gave no deferred start over a unit off.

**A model-run review** of the argument found one gap. A node that repeats a fold measures the update anew, and next to a power of two it may round the residual by twice the step. That adds 1e-7 of the update at most, and is now in the allowance.
It then ran 1,144 histories of its own, with outliers, zero rows, uneven lines, cancelling sites and moves of 1e-9 to 300 units. The worst of 9,077 deferred tiles was 0.996 units off.
Rows that cancel in the mean, at up to 1e7 times their usual size, showed in no head, basis or spill beyond about chance. The review also found that [waiting sums outgrew the memory plan](bugs/sums-outgrow-the-plan-before-their-fold.md).

## What we got wrong

- **We expected a native Gram product to win.** [One](code/spill/thin.h) that reads the stacks in place was 1.6 times as quick as OpenBLAS in a loop of its own.
  With odd sizes handled, it was 1.1 to 1.4 times as quick at 128 components and 1.5 times as slow at 384. It saved about 6 ms of 100, and was dropped.
- **Skipping the zeros in a draw's tails** spares three of every eight additions, and gained only 1.3 ms. It was dropped too.
- **The first tie-break did nothing for narrow matrices,** where it gave every column the same extra weight. The weights now rise along the columns.
- **We tried widths of 128, 256 and 512 in turn** on a dense sum. For a crowd without heavy sites that took 85 ns a weight, twice the dense work that it put off.
  The probes' images give the move's fourth moment, and so the fewest components that could do. The SVD now starts at twice that, stops at 320, and is skipped if that is hopeless.
- **Float16 was to be finished at once.** Its short round is a long round of bfloat16 in units, and is deferred with 701 kB in place of about 4,000. Its long rounds are at the limit of int8 counts, and about half are deferred.

## What stands in the way

A short round needs 1.1 GFLOP in float64, an eigendecomposition of 192 components, 36,000 draws, and the coding of a million values. At this core's peak that is about 40 ms, and we take 104 on the loaded machine.

| | ms | Why not less |
|---|---|---|
| Gram matrices of 256 components | 27 | Their terms cancel by a factor of 2,500 or more, and a worst-case bound on float32's sums would take all of the room. |
| The eigendecomposition, and the head's rotation and rounding | 20 | |
| Copies and the probes | 14 | The stack's panels suit the dense product and not BLAS. |
| The draws | 24 | Each reads 4 kB of factors, and sums 65 tails in a site's order. |
| The head's two codes | 19 | The whole head serves only newcomers, but the result names it. |

About 7 ms depend only on the last head, and could be done while the round is open. With 24 sites, the spill's products grow as the square of the sites, and its bytes are 44% of the patch's.
The memory plan also reserves dense sums for more than 16 sites, though up to 32 stay stacked.
