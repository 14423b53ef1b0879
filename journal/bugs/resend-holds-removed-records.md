# An upload was sent again after its records had been removed

**Found by:** a model-run test of the fixes at sites.

**How it showed:** A restore lost an accepted upload, and 100 records then left the file. A new `train` sent the kept upload again, and version 1 held steps on all 100.

**Cause:** Sending a lost upload again was new, and the outbox knew nothing of records. Any command in the folder could send it.

**Fix:** Before an upload leaves, `train` keeps its basis beside it: the file's path, size and hash, and eight bytes of hash for each record. Each try of a resend is judged by that.
`train` asks the file that it was given, which may have another name or order. Other commands cannot read records, so they send only if the old file has at most grown, and otherwise leave it to `train`.
A hash of the file alone would have cost a private site a round of its budget whenever an export sorts differently.

An upload whose receipt still stands was [left out at first](lost-copies-resent-with-removed-records.md). A `Learner` and plain PEFT show no records, so theirs cannot be judged.

**Test:** `test_an_upload_that_a_restore_lost_is_not_sent_again_with_removed_records` and the next in `tests/train/test_claims.py`.

**Cost:** One more synced write for each upload, of about 11 bytes a record. It is deleted with the upload.
