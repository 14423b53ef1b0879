# A start was over a unit off at some ranks

**Found by:** a model-run test of the arithmetic and the coders.

**How it showed:** Weights that lay just under a power of two started 1.016 units off at rank 2.

**Cause:** The merger's sample judged three ranks: 0, the largest, and the one with the greatest frozen norm. The worst is
whichever pushes most entries over the power of two.

**Fix:** It judges every rank on the same sample, which also takes less code.

**Test:** `test_weights_just_under_a_power_of_two_start_within_a_unit_at_every_rank` in `tests/arithmetic/test_starts.py`.

**Cost:** Up to 65 rows of 2,048 entries in place of 3, for each matrix of each version.
