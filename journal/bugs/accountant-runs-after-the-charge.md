# The accountant ran between a charge and its push

**Found by:** a model-run test of the clients and of training, by reading.

**How it showed:** The spent epsilon was worked out after the charge. A round that closed meanwhile was paid for and did not count.

**Cause:** The push carries that figure, and it was taken from the budget as charged.

**Fix:** It is worked out before the round's steps, since the plan already gives it.

**Test:** `test_the_accountant_does_not_run_between_a_charge_and_its_push` in `tests/train/test_spending.py`.
