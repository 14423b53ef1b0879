# A plain `train` is not stopped after a private upload that was refused

**Found by:** a model-run test of the operator's tools.

**How it showed:** With the budget in another folder, the site sent an update without noise.

**Cause:** A run without `--epsilon` does not ask for the cluster's charge.

**Fix:** Open, and not yet tried. Ask in every run.

**Test:** `test_a_plain_run_is_refused_after_a_charge_whose_upload_did_not_count` in `tests/train/test_spending.py`, expected to
fail.
