# An adapter with extras counted in two rounds

**Found by:** a model-run check of the clients' record.

**How it showed:** A trainer without proof failed, and its loop pushed the last files again. The export held that training twice.

**Cause:** The guard against repeats went by the factors. Those of an extra are its change from the start, so they differ after each round.

**Fix:** An entry also notes the values of the last adapters.

**Test:** `test_a_repeat_gets_the_first_receipt_and_never_counts_again` in `tests/train/test_routes.py`.
