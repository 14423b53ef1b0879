# An upload that is sent again can hold removed records

**Found by:** a model-run test of the sites' fixes.

**How it showed:** A restore lost an accepted upload, 100 records then left the file, and a new `train` sent the old upload again. Version 1
held steps on them. 0.7.0 trained the round anew.

**Cause:** The outbox keeps an upload's bytes, and not which records it was trained on.

**Fix:** None yet, and none was tried. The records' hashes would have to be kept with the upload. Without the restore, the same upload
would have been merged.

**Test:** `test_an_upload_that_a_restore_lost_is_not_sent_again_with_removed_records` in `tests/train/test_claims.py`, an expected failure.
