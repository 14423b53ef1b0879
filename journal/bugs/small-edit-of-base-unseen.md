# A small edit of the base between two steps went unseen

**Found by:** a model-run test of careless use. The manual admitted it.

**How it showed:** A write through `.data` that missed the sampled entries left the run verified. Under a `Learner` with `overlap=True`, a restart
also resumed the steps after it.

**Cause:** Each step sampled 64 entries of each of 64 weights.

**Fix:** Each step sums all of the base, row by row, on its device. See [matching-everything.md](../matching-everything.md).

**Test:** `test_one_changed_entry_of_any_tensor_ends_the_proof` in `tests/verify/test_matching.py`.
`test_a_later_save_keeps_no_steps_on_a_base_that_has_changed_since` in `tests/train/test_unsent.py` is no longer expected to fail.

**Cost:** One more read of the base in each step.
