# The same training is refused after a discard

**Found by:** a model-run test of the clients and of training.

**How it showed:** A site with a fixed seed made the same bytes from the republished weights, and was refused as counting twice,
also with `--assume-start`.

**Cause:** A repeat is refused whether or not the first upload counted, which also keeps a rolled-back update out.

**Fix:** Open, and not yet tried. Let a site vouch for a repeat of an upload that was set aside.

**Test:** `test_the_same_training_may_be_vouched_for_after_a_discard` in `tests/client/test_wrong_starts.py`, expected to fail.
