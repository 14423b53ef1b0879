# A truly old privacy budget was advised to take a new id

**Found by:** A model-run test of the sites, by reading.

**How it showed:** The refusal of an old copy advised a new `id`, with which it might be spent again, even where the cluster had
charged that very site for more rounds.

**Cause:** The advice is for two budgets that share an id on one machine, and did not ask whose count had refused.

**Fix:** It is given only if the machine's count alone refuses.

**Test:** `test_a_budget_from_before_ids_that_passes_for_another_is_told_the_way_out` in `tests/train/test_spending.py`.
