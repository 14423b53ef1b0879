# The rounding of a pulled adapter was added in every round

**Found by:** a model-run test of the arithmetic and the coders.

**How it showed:** With rank 8 and alpha 12, 250 rounds of very small steps ended 1.7e-6 from the sum of the sites' changes.

**Cause:** A pulled B is the head's, divided by the scale in float32. The merge subtracted the head itself, so 2e-8 of it counted
as training, and the same 2e-8 while the head stood still.

**Fix:** The merge subtracts the adapter as it was pulled, as the manual says. The native loops are unchanged: what the pulled B
lacks depends only on the scale and the rank, so `Pulls` adds it once for each, among the float64 terms. Counted records already
began at the head. The audit passes a version of either rule, since earlier releases' versions stay.

Dithering the pulled B by version was considered. Its error would still grow, with the root of the rounds, to about 7e-7 after
500.

The naive twin and the independent oracle had both followed the product, and now subtract what was pulled, at the same limits.

**Test:** `test_the_rounding_of_a_pulled_adapter_is_not_taken_for_training` in `tests/arithmetic/test_accumulate.py`.

**Cost:** Nothing for scales that are powers of two. Otherwise one more product of the head's rank. A matrix that no such site
trained cancels, and is summed again in float64.
