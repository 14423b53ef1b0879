# After a model had resumed, drains never ended

**Found by:** a model-run test of the operator's tools.

**How it showed:** The ledger was copied while a version was held for approval, and accepted more than `keep_versions` later. Two blobs stayed unreachable for good, and a drain waited for them.
If another merge of that round was pinned, `backup` left it out and exited with 4.

**Cause:** Resuming deleted the copy's results, but still listed their blobs. Only the blobs of a listed version are ever collected.

**Fix:** Once a model has resumed, every blob outside its open round that the note does not list is deleted from the ledger.

**Test:** `test_a_merge_that_was_under_way_in_the_copy_is_no_longer_listed` in `tests/rounds/test_resuming.py`.

**Cost:** None.
