# A plain `train` is not stopped after a private upload that was refused

**Found by:** a model-run test of the operator's tools.

**How it showed:** With the budget in another folder, the site sent an update without noise.

**Cause:** A run without `--epsilon` does not ask for the cluster's charge.

**Fix:** Every run asks: as it starts, as a round begins and before each push. A cluster from before 0.6.0 has no charges, and
a plain run goes on without them.

**Test:** `test_a_plain_run_is_refused_after_a_charge_whose_upload_did_not_count` and the two after it in
`tests/train/test_spending.py`.

**Cost:** Two small requests in each plain round.
