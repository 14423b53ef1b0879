# A restart claimed records that it had not trained on

**Found by:** a model-run test of the sites' clients over many rounds.

**How it showed:** After SIGTERM and a restart in the next round, an upload on 912 records counted as 1,200. After a kill during the upload,
one on 1,256 counted as 2,000.

**Cause:** Saved work kept a number of steps without their order. The restart skipped that many of another order, or took the same batches
again and added both claims.

**Fix:** The work keeps each order and how far it got. `train` goes on there, and [counts the records](../claims.md) that the steps cover.

**Test:** `test_a_restart_goes_on_with_the_records_that_are_left` and `test_each_claim_is_the_records_in_its_upload_however_train_is_cut` in
`tests/train/test_claims.py`.
