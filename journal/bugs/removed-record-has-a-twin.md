# An opt-out was missed if another record read alike

**Found by:** a model-run pilot by the manual.

**How it showed:** A file went from 40 records to 39 during a round. The upload was not trained again, and claimed 40.

**Cause:** `train` compared sets of hashes, and short records such as "Age 61, asthma" recur.

**Fix:** It compares their counts.

**Test:** `test_train_withdraws_at_its_start_what_the_file_has_lost_meanwhile` in `tests/train/test_opt_outs.py`.
