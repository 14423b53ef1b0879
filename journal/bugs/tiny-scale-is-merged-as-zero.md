# An update with a tiny scale was merged as zero

**Found by:** a model-run test of load and limits, which saw it once. A sweep of scales through the merge's arithmetic repeated it.

**How it showed:** An upload with a scale of 1e-160 and a norm of 2e-218 was accepted, and changed nothing.

**Cause:** The square of the mean's norm was too small for float64, and a norm of zero means that nothing has moved.
In the sweep, every mean with entries down to 1e-148 was within 5e-8, and every one from 1e-164 down was lost.

**Fix:** A scale between zero and 1e-20 is refused, by the site and by the gateway. Factors are at least 1e-45, so a mean is then
above 1e-130 at any weights. A pull gives no scale under 1e-9. Uploads that were accepted earlier are still read.

Scaling each sum of squares would serve such updates, but would change several kernels for input that no training makes.

**Test:** `test_the_least_update_that_is_accepted_is_not_merged_as_zero` in `tests/arithmetic/test_bounds.py`.
