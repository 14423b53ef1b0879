# An erased float16 matrix was pulled as zeros

**Found by:** a model-run test that followed up other tests' leads.

**How it showed:** With `site_dtype` float32, 94 of 120 matrices that rounds had erased started over a unit off, the worst by
1.3e7.

**Cause:** The finest grid that cells can count was turned down for missing the grid's share of the error, which left sites with
no grid at all.

**Fix:** Once the head has been moved into the residual, that grid is kept: nothing is nearer.

**Test:** `test_an_erased_float16_matrix_starts_within_a_unit_of_float32` in `tests/arithmetic/test_starts.py`. It passed without
the fix until it gave the head the step that a merger gives it.
