# Late work claimed more examples than its site still had

**Found by:** a model-run test of the fixes at sites, which read the changed assertions.

**How it showed:** A Trainer's late round of 100 examples was carried after the data set was cut to 40, and the upload claimed 100. 0.7.0 claimed 40.

**Cause:** [The new rule](../claims.md) took the larger claim, and dropped the bound along with the guess behind it.

**Fix:** The bound is back where it is no guess: a trainer that tells its progress gives all its examples. A loop of its own gives only those that it got through, so there the larger claim stands.

**Test:** `test_a_carried_round_claims_no_more_than_a_data_set_that_has_shrunk` and `test_an_upload_claims_no_example_twice` in `tests/train/test_overlap.py`.

**Cost:** None.
