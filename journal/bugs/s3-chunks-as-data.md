# Some S3 stores kept boto3's framing as data

**Found by:** a model-run test of others' reports.

**How it showed:** Every backup exited with 4 and advised raising `keep_versions`, on an idle cluster.

**Cause:** Over TLS, boto3 frames each body to append a checksum. Every failed pass got the same message.

**Fix:** Requests carry a checksum only where S3 requires one, since blobs and snapshots have their own hashes. The message names the store. A bad TLS record in a body now counts as a cut, and a lost answer to the end of a multipart upload exits with 4.

**Test:** `test_a_put_has_no_checksum_that_a_store_could_keep_as_data` and `test_a_bad_record_of_tls_in_a_body_is_a_cut` in `tests/ops/test_bucket.py`. The multipart case has none.
