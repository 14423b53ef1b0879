# The draft of a killed backup's snapshot kept an erased site for good

**Found by:** a model-run test of the operator's tools.

**How it showed:** After every step that `site erase` gives, a file under `snapshots/` still had the name.

**Cause:** A sweep deleted drafts only under `blobs/`.

**Fix:** It deletes those under `snapshots/` too. A running backup that loses its draft writes it again, as it does for a blob.

**Test:** `test_a_prune_deletes_the_draft_of_a_snapshot` in `tests/ops/test_backup_faults.py`.

**Cost:** One more listing for each sweep.
