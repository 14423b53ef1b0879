# A large matrix's start was only likely to be within a unit

**Found by:** reading the journal, which named the risk. A model-run test of the arithmetic then built a case.

**How it showed:** Take a float32 matrix of 300 x 400 for sites in bfloat16, and move each weight by under a unit to where the fixed dither
rounds it worst. The merger kept its grid, and the start was 1.19 units off. No run of real training has shown it.

**Cause:** Only matrices of about 200 entries or fewer had their starts made. For the others the merger took the last rounding to add a
sixth of the squared units, sampled 2,048 entries for the head's part in it, and allowed about six deviations.

**Fix:** A native loop makes every entry of every rank's start, with the functions that a site's fold uses, and sums the squared errors
against the float64 weights. It works on 8 x 256 entries at a time, so the memory plan stays as it is. The error of a pulled `B`, which
depends on the site's scale, is added at its worst: 2^-24 of the norm of `B`, times the spectral norm of `A`. The sampling is gone.

| Way | Why not |
|---|---|
| Bounding each entry's rounding by its further neighbour | That is 0.58 of the squared units in place of 0.17, so every grid would be far finer |
| Calling the fold for each rank, from Python | Two more whole matrices in memory, and several passes over them for each rank |
| Growing the tail by one component for each rank | A site sums its tail in float32 from the other end. Allowing for that takes two roundings an entry, and by our count saves nothing up to rank 64 |

One case was left without a measure, and [later proved wrong](last-resort-is-not-measured.md).

**Test:** `test_a_large_matrix_that_the_dither_rounds_badly_starts_within_a_unit` and `test_the_merger_measures_the_very_starts_that_sites_make`
in `tests/arithmetic/test_starts.py`.

**Cost:** Time after the close, for each matrix. These are seconds of one core of an AMD EPYC for choosing the grid and checking it, from one run on a busy machine:

| Matrix | Head's rank | Before | After |
|---|---|---|---|
| 4096 x 4096, bfloat16 | 16 | 0.05 | 0.40 |
| 4096 x 4096, bfloat16 | 64 | 0.11 | 1.2 |
| 4096 x 4096, float16 | 64 | 0.06 | 1.8 |
| 4096 x 4096, float32 | 64 | 0.08 | 2.1 |
| 2048 x 2048, bfloat16 | 256 | 0.08 | 3.6 |

At the full size that is 250 s of CPU a round, spread over the nodes. It has not been timed on a cluster. Each of these five cases chose the same steps as before.

In float32, the worst case for `B` leaves little room once a head is about three quarters of the merged weights. A large matrix with such a head now gets
a dense base, or loses the head to the residual, as a small one already did. `test_a_start_stays_within_a_unit_while_the_weights_grow_and_shrink`
in `tests/arithmetic/test_grid.py` has such a head on zeros, and no longer demands a grid for it.
