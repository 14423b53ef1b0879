# The same training is refused after a discard

**Found by:** a model-run test of the clients and of training.

**How it showed:** A site with a fixed seed made the same bytes from the republished weights, and was refused as counting twice,
also with `--assume-start`.

**Cause:** A repeat is refused whether or not the first upload counted, which also keeps a rolled-back update out.

**Fix:** A site may vouch for a repeat of its latest upload if that was set aside, or if the kept versions show that a rollback undid it. Without its word
the repeat is still refused, since the admin may have meant that very update. The refusal names both ways in: vouching, where that serves, and another seed.

**Test:** `test_the_same_training_may_be_vouched_for_only_if_its_upload_was_left_out` in `tests/client/test_wrong_starts.py`.

**Cost:** None. The ledger does not know the rounds of a site's older uploads, so after a rollback past several of them it takes another seed.
