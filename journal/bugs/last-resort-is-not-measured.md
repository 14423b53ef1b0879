# The grid of last resort was published without a measure

**Found by:** reading the journal, which named the gap. A search of 19,000 matrices with a few large weights among tiny ones then showed it.

**How it showed:** With a float16 checkpoint and float32 sites, 28 of those matrices started up to 2.6 units off. All their weights were under 1e-7,
which a float16 base cannot hold, so the cells had to. No other pair of dtypes failed, and no real training has come near.

**Cause:** If no steps passed beside a head of zero, the merger took the finest that cells can count, "since nothing is nearer". Those are 2^-27 of the
largest remainder. That is up to an eighth of its unit in float32, and thousands of small weights add such errors up.

**Fix:** The starts on those steps are made and measured like any others. If they fail, rows and columns with small remainders get finer steps, by up to 2^7 each,
which the format has always allowed. That mends all 28. If that fails too, the merge fails and `status` says why. Weights beyond the sites' range are still published, since no site starts from them.

| Option | Verdict |
|---|---|
| Steps that follow each line | Taken. It cannot help if every row and column has a large weight, as on a diagonal |
| A dense base in float32 | Would always do. Not built: the size of a base is fixed by the layout, which every site and stored version relies on |
| Publishing with a warning | A broken promise |

The same change stops a sum that holds NaN or Inf. Since all products became float64, it had only stated an error of 1. No accepted upload can cause one.

**Test:** `test_the_finest_steps_are_measured_too` and the two after it in `tests/arithmetic/test_starts.py`, and `test_a_sum_that_is_not_finite_gives_no_mean`.

**Cost:** A round that leaves such a diagonal waits until an admin discards it.
