# An honest adapter of rank 1 is refused even with `--assume-start`

**Found by:** a model-run test of the clients and of training.

**How it showed:** From the last round's seed, after a pull at rank 0, it was refused as coming from a pull at a higher rank.

**Cause:** `repeats_the_tail` judges by one row, and does not heed the site's word.

**Fix:** Open, and not yet tried. Let the site vouch where the rows are few.

**Test:** `test_at_rank_1_it_can_be_vouched_for` in `tests/train/test_same_seed.py`, expected to fail.
