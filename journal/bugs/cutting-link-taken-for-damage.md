# A link to S3 that kept cutting passed for damage

**Found by:** a model's reading of the journal, and then a test with MinIO behind a relay.

**How it showed:** With a cut every 256 KiB, a whole object of 4 MiB was called damaged. Worse, a backup that could not get a running prune's list took it for an empty one. It exited with 0, with blobs that the prune was about to delete.

**Cause:** Each try began at the first byte. And a damaged list was taken for a killed prune's, which holds for rot and not for a link.

**Fix:** A read goes on from the cut, with `If-Match`, and progress renews its tries. S3 still has no error for damage, so an object that never comes is `Unfetched`. Where that is a prune's list, nothing may rely on the blobs: a backup fails, and a restore goes on.

**Test:** `test_a_cut_put_or_get_is_repeated_and_never_leaves_a_part` and `test_a_backup_that_cannot_get_the_list_of_a_prune_does_not_succeed_beside_it` in `tests/ops/test_bucket.py`.

**Cost:** If a killed prune's list rots in S3, backups fail until the operator deletes it. The message names it.
