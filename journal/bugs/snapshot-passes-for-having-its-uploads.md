# `recover` counted uploads that a snapshot lacks

**Found by:** a model-run test of the operator's tools.

**How it showed:** A snapshot had no files of the open round's uploads, since they were sealed or an owner had taken it. `recover --list` said that it had them. Neither the recovery nor the prune named them, and the prune deleted their last copies.

**Cause:** Histories were compared by their receipts. A snapshot has those without the files, and so does the model that is restored from it.

**Fix:** An upload also counts as given up if the other history lists its file and this one does not. The listing, the recovery and the prune share that rule. The listing counts only uploads with a file, and names the gaps that a snapshot was taken with.

**Test:** `test_uploads_that_a_snapshot_lacks_are_named_by_the_recovery_and_by_the_prune` in `tests/recovery/test_telling.py`.
