# A tiny head was left out of what sites pulled

**Found by:** a model-run test of the arithmetic and the coders.

**How it showed:** A bias that was zero in the base and had a mean change of 1e-17 was pulled 207,000 units off.

**Cause:** A site's fold passes over head values under 2^-60, so that its products are the same on every processor. The merger's
residual counted on them.

**Fix:** The head is published without such values, so the residual takes them.

**Test:** `test_a_head_too_small_to_fold_is_left_to_the_residual` in `tests/arithmetic/test_starts.py`.

**The case that showed it** left a bias out of the adapter's file while its config trained it. The manual of 0.5.0 allowed that. It is now refused on purpose,
since [a converter drops trained extras that way](converted-pissa-drops-head.md), and the changelog has the upgrade step. The copy sends the unchanged bias, of zeros, which is the same update.
On 2ad6f79 the corrected copy still shows the bug (207,000 units), and its control passes. With the fix both pass (0.35 and 0.49 units).
