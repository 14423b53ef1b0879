# A second opt-out was missed while the replacing upload was on its way

**Found by:** a model-run test of withdrawals and exposed updates.

**How it showed:** `train` had withdrawn an upload, and was sending another over a slow link when a second record left the file. That record was in the published version.

**Cause:** The watcher took the receipt of the withdrawn upload for that of the new one. It was set aside, so the watcher did not look again.

**Fix:** The receipt of an upload that was taken back settles nothing. The watcher asks every 5 seconds until another upload has a receipt, or the round is published.

**Test:** `test_a_second_opt_out_withdraws_the_replacement_that_was_on_its_way` in `tests/train/test_opt_outs.py`.
