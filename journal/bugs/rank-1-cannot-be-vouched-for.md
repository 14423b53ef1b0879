# An honest adapter of rank 1 is refused even with `--assume-start`

**Found by:** a model-run test of the clients and of training.

**How it showed:** From the last round's seed, after a pull at rank 0, it was refused as coming from a pull at a higher rank.

**Cause:** `repeats_the_tail` judges by one row, and does not heed the site's word.

**Fix:** A pulled row of A has length 1, and PEFT draws one of 0.58. So a fresh matrix whose first rows are all shorter than 0.8 is no
pulled one. Training may lengthen them, and then `--assume-start` vouches, at ranks 1 to 3. Rank 3 is included since the SVD of three
rows should leave them as they were in about one matrix of a hundred, by an estimate that was not measured.

`journal/code/same_seed.py` at ranks 1 and 2: 5 of 30 right adapters were refused, and now none is. Pulled adapters of ranks 1, 2 and 8
were also trained on a base that held them already, for 10 to 120 steps at 2e-4 to 1e-2. In all 27 runs as many matrices are refused as before, and no
matrix's longest row fell below 0.89.

**Test:** the two tests of rank 1 in `tests/train/test_same_seed.py`, and
`test_only_a_fresh_adapter_of_few_rows_may_be_vouched_for_if_it_repeats_the_tail` in `tests/arithmetic/test_ancestry.py`.

**Cost:** With `--assume-start`, a pulled adapter of rank 1 to 3 that has lost its stamp passes after a pull at rank 0.
