# QR of the stacks, against the dense sum

This choice held until 0.6.0, on which its code runs. [Sums by tiles](sums-by-tiles.md) reversed it.

## The problem

With few sites, the head plus the mean update has a rank far below the matrix's width. QR of the two stacked factors and
an SVD of their small core would give the head with no dense matrix. The guess was that this wins up to about 100 sites
on 4096 x 4096.

## Options

Each is timed from the sites' factors to the new head and the new float64 residual, and all three give the same merged
weights. The losers are in [code/few_sites.py](code/few_sites.py).

- **Dense:** the shipped float32 batches, then a randomized SVD.
- **QR:** Householder QR of both stacks and a full SVD of the core, then one float64 product for the residual.
- **Sketch:** the shipped power step applied through the stacks, then the same product.

`python -m journal.code.few_sites`, one core of a loaded AMD EPYC (Zen 5), CPU milliseconds, medians of five runs in turns:

| Shape | Sites | Stacked rank | Dense | QR | Sketch |
|---|---|---|---|---|---|
| 576 x 1536 | 1 | 16 | 29 | 22 | 21 |
| | 3 | 24 | 19 | 13 | 12 |
| | 10 | 184 | 24 | 55 | 38 |
| | 20 | 308 | 23 | 89 | 38 |
| | 50 | 676 | 28 | 268 | 82 |
| 4096 x 4096 | 1 | 8 | 299 | 117 | 111 |
| | 3 | 56 | 276 | 167 | 152 |
| | 10 | 140 | 315 | 335 | 211 |
| | 20 | 308 | 346 | 437 | 314 |
| | 50 | 676 | 639 | 1,981 | 1,258 |
| | 100 | 1,540 | 958 | 6,242 | 1,430 |

QR's head is the best possible. The dense way's head left between 0 and 8% more to the residual.

## Why the guess was wrong

The residual is dense, so the product of the stacks has to be formed anyway. QR replaces only the randomized SVD, whose
cost is fixed, with a cost that grows as the square of the number of sites. It breaks even at about 10 sites on
4096 x 4096 (a second run had it ahead there, 215 to 260 ms), and is four times slower for a pilot of 20 on 576 x 1536.

## Choice

Only the dense sum ships. The sketch saves at most 0.2 core-s a matrix at full width, and nothing measurable from 20
sites up. It would also have to hold every site's factors and do all its work after the close, where the dense sum
multiplies while the round is open. That does not pay for a second path through the merge.
