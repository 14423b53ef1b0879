# A round that an heir repeated without one site was published

**Found by:** a model-run test of withdrawals and exposed updates.

**How it showed:** A new model of the same base took over three sites of four. From the two first versions a site worked out the update of the fourth. Nothing was held or flagged.

**Cause:** A round is compared only with those of its own model.

**Fix:** Open. The ledger has nothing that shows two models to have the same weights, and the heir has no record of a site that stayed behind. A take-over would have to store both.

**Test:** `test_a_round_that_an_heir_repeats_without_one_site_is_held` in `tests/client/test_withdrawn_and_later_work.py`.
