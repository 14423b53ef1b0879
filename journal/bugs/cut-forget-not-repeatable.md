# A `backup --forget` that was cut could not be repeated on a new cluster

**Found by:** a model's reading, in a test of the operator's tools.

**How it showed:** The repeat said that no deleted model has that id, and the model's blobs stayed.

**Cause:** No snapshot had the model any more, and the new cluster had never heard of it.

**Fix:** An id is accepted if the backup has blobs of it and no snapshot does.

**Test:** `test_a_forget_that_was_cut_is_repeated_on_a_new_cluster` in `tests/ops/test_backup_faults.py`.

**Cost:** None.
