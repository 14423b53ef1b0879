# A tiny head was left out of what sites pulled

**Found by:** a model-run test of the arithmetic and the coders.

**How it showed:** A bias that was zero in the base and had a mean change of 1e-17 was pulled 207,000 units off.

**Cause:** A site's fold passes over head values under 2^-60, so that its products are the same on every processor. The merger's
residual counted on them.

**Fix:** The head is published without such values, so the residual takes them.

**Test:** `test_a_head_too_small_to_fold_is_left_to_the_residual` in `tests/arithmetic/test_starts.py`.
