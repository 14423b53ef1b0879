# A power cut could damage the spare copy of an accepted upload

**Found by.** A model's reading of the journal.

**How it showed.** It was not seen to happen. The cluster could accept an upload whose copy had a durable name and
unsynced bytes.

**Cause.** The copy was synced beside the upload, after its folder, and through a descriptor that was opened later and
so may not be told of a failed write.

**Fix.** The bytes are synced through the descriptor that wrote them, then the name, and only then does the first byte
leave. Every durable write of the client's now syncs so. A copy that cannot be read is tried again at the next poll,
where the process used to give it up.

**Test.** `tests/client/test_keeping.py`: `test_an_upload_is_durable_before_its_first_byte_leaves`. It replaces the test
that demanded the overlap.

**Cost.** The link waits for the site's disk, once for each push. This undoes a gain of [coding in
runs](../coding-in-runs.md#ninety-clients), which shows where many sites share one disk.
