# An undone take-over forgot that a site trains privately

**Found by:** a model-run test of identity.

**How it showed:** Back at the old model, `train` without `--epsilon` pushed the patients' records with no noise.

**Cause:** An upload from before the move passed for a later one. A restore also forgot every payment, and a model kept only 64 budgets.

**Fix:** Payments are in the site's lasting record, and an upload notes the last one before it.

**Test:** `tests/rounds/work_walks.py`, and `test_a_restore_forgets_no_payment` in `tests/rounds/test_charges.py`.

**Cost:** A payment writes one more key, and a site can pay from 1,000 budgets at most. A cluster that lies, or has lost its last payments with its disks, still cannot stop a second payment.
