# A backup by 0.7.0 dropped facts that it did not know

**Found by:** a model-run test of backups and scores.

**How it showed:** 0.7.0's `backup` exited with 0 against upgraded nodes. After a restore, an update that a fetched merge gave away was not flagged.

**Cause:** A client decodes the snapshot and stores the fields that it knows. The saved model's format was tied to the ledger's, which stayed at 6.

**Fix:** The saved model has its own number, now 7, which 0.7.0 refuses. The ledger's stays, so hosts are still upgraded one by one.

**Test:** `test_a_client_that_would_drop_the_newer_facts_refuses_the_snapshot` in `tests/rounds/test_restoring.py`.

**Cost:** The machine that takes backups must be upgraded with the nodes, and 0.7.0 cannot restore a new snapshot. It is not refused by a cluster that has no model.
