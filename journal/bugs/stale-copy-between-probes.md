Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# A stale copy of the base passed between the two matrices that were compared

**Found by:** a model-run test of the clients and of training.

**How it showed:** After a round that left the first and last trained matrix alone, a copy from before it was accepted. The export
was off by 5.2 times the site's training.

**Cause:** Only those two were compared, and one that was right ended the check.

**Fix:** `checkpoints/other_base.py` compares every matrix that a trainer takes from the base, extras included. While any learnt one cannot be
compared, the copy's age still counts. Some rows of each would not do: a round may change a few rows of an embedding.

**Test:** `test_a_copy_that_is_stale_in_one_inner_matrix_is_refused` in `tests/client/test_named_bases.py`.

**Cost:** A push that names a copy rebuilds every matrix of the start, as a pull does, on one core. One that names `work/base` pays nothing.
