# Each copy of a budget from before 0.6.0 counted as another budget

**Found by:** a model-run test of the upgrade.

**How it showed:** A budget that 0.5.0 began was backed up, spent after the upgrade, and put back on the same machine. Five
private uploads were accepted under `--rounds 3`.

**Cause:** A file without an id got a random one when it was opened, so neither the machine's count nor the cluster's matched a
second copy.

**Fix:** The id comes from the noisy count of records and that count's noise, which all copies share. The first round's plan would
tell more budgets apart, but a copy may predate it. The path and the site's name differ between copies that must match.

**Test:** `test_a_copy_from_before_budgets_had_ids_gives_no_round_back` in `tests/train/test_spending.py`.

**Cost:** Two old budgets on one machine with the same goal and the same true count agree about once in 60 at an epsilon of 3. The
one that has spent less is then refused until it is given an id by hand. That errs on the side of privacy.
No rule can do better: with the same options and the same noisy count, the two files are alike byte for byte, and so is an old copy
that must be refused. A path or a time does not help, since a copy may have any. The refusal names the way out, which
`test_a_budget_from_before_ids_that_passes_for_another_is_told_the_way_out` follows.
