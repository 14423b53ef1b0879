# A snapshot that was taken during scoring could not be restored

**Found by:** a model-run test of crowds.

**How it showed:** While 10,000 sites sent scores, `backup` and `snapshot verify` exited with 0. Every restore of that snapshot was refused, since a transaction was too large.

**Cause:** The restore wrote 40 facts at once, whatever their size, and a row of 256 scores has 80 kB.

**Fix:** `cut` in `rounds/state/write_batches.py` ends a batch by its bytes as well as its count. The restore uses it for facts and for the log's lines. Snapshots that 0.7.0 took in that state can now be restored.

**Test:** `test_a_snapshot_that_was_taken_while_a_fleet_sent_scores_fits_the_ledgers_transactions` in `tests/rounds/test_restoring.py`.
