# A budget for new records erased the cluster's count of the first

**Found by:** a model-run test of the operator's tools, by reading. A run of `train` then showed it.

**How it showed:** A budget had paid for two rounds, and then a second one for one. On another machine, an old copy of the first was
spent again with `--new-records`.

**Cause:** The cluster kept one charge for each site.

**Fix:** It also keeps the count of each of the site's 64 budgets before that one. Refusing a 65th was the other way to bound them,
but a site may rightly bring new records to every round.

**Test:** `test_an_old_copy_stays_old_after_a_budget_for_new_records_has_paid` in `tests/train/test_spending.py`, and
`tests/rounds/test_charges.py`.

**Cost:** 40 bytes of the ledger for each earlier budget. The field has a default, so the format stays.
