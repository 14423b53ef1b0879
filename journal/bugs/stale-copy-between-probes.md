# A stale copy of the base passes between the two matrices that are compared

**Found by:** a model-run test of the clients and of training.

**How it showed:** After a round that left the first and last trained matrix alone, a copy from before it was accepted. The export
was off by 5.2 times the site's training.

**Cause:** `check_loaded_base` compares only those two.

**Fix:** Open, and not yet tried. Compare some rows of every matrix.

**Test:** `test_a_copy_that_is_stale_in_one_inner_matrix_is_refused` in `tests/client/test_named_bases.py`, expected to fail.
