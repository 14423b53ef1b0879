# A batch could be balanced twice

Found by a model's reading of its own change, half an hour after it was made. No release has it.

On Zen 4, a float64 batch is [scaled in place](../paired-products.md#pairs-in-float64) when its products are planned. If planning then failed for the matrix's other batch, for want of memory, the next tile planned both again.
The second scaling forgot the first, and that tile's mean was wrong.

The batch now records that it is balanced. It plans again without scaling again, and refuses to give its factors meanwhile.

`test_a_tile_is_exact_after_another_has_failed_to_plan_the_last_products` in `tests/arithmetic/test_pairs.py` fails without the fix.
