# A few large rows take a site's adapter past the bound on its rounding

**Found by:** a model-run test of exports.

**How it showed:** In a made-up bfloat16 matrix of width 4096, eight rows were eight times as large as the others. Eight sites changed it by 11%. A site's `export --lora 16` was allowed, and was 1.44% of the change from the admin's, where the limit is 1%. Without those rows it was 0.71%. Large columns did the same.

**Cause:** `rounding_share` took the noise to be spread over all directions. The grid's steps follow the rows' and columns' sizes, so a part of the noise has a low rank, and the adapter keeps it.

**Fix:** The bound counts all of the noise, whatever the rank. The manifest does not say how the noise is spread.

**Cost:** More is refused. In bfloat16 the heads must be about as large as the weights, and in float16 a tenth of them. Float32 is not affected.

**Test:** `test_the_bound_holds_where_a_few_lines_have_much_of_the_rounding` in `tests/train/test_lora_export.py`.
