# An adapter counted again after a take-over

**Found by:** model-run tests of identity and of the clients' record.

**How it showed:** A site without proof repeated its last push at the model that had taken it over. That accepted it, though its base held the training already.

**Cause:** The guard against repeats read only the site's entry at the same model.

**Fix:** A take-over copies the digests of the last 8 adapters into the new enrolment, where they outlast the old model.

**Test:** `test_a_repeat_gets_the_first_receipt_and_never_counts_again` in `tests/train/test_routes.py`.

**Cost:** A site without proof that makes the very same adapter at the new model must change its seed.
