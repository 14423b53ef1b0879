# A receipt overstated its rounding error

**Found by:** a model-run test of the arithmetic and the coders.

**How it showed:** With one matrix's components in another order, the receipt stated 0.092 for an error of 0.0018.

**Cause:** An update that cancels too much for float32 was counted as zero in the norm that the error is relative to.

**Fix:** It is measured again in float64. The figure goes into the upload's bytes, which must be the same on any machine, so the
Gram matrices are made by numpy's own sums and not by BLAS.

**Test:** `test_an_update_that_cancels_counts_in_the_stated_error` in `tests/codec/test_upload.py`.

**Cost:** Slow sums for such a matrix, and only under a tolerance.
