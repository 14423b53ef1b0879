# A batch could be balanced twice

Found by a model's reading of its own change, half an hour after it was made. No release has it.

On Zen 4, a float64 batch was [scaled in place](../paired-products.md#pairs-in-float64-which-lost) when its products were planned. If planning then failed for the matrix's other batch, for want of memory, the next tile planned both again.
The second scaling forgot the first, and that tile's mean was wrong.

We had the batch record that it is balanced. Then the scaling was deleted, since it gained nothing. [Its patch](../code/float_pairs.patch) has that fix, and a test that fails without the fix.
