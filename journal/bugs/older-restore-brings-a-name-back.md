# Late lines from the restore of a 0.7.0 client put an erased name back into the log

**Found by:** a model's reading of [late requests](../leads-of-late-requests.md).

**How it showed:** The request arrived after an erasure, and its lines named the site.

**Cause:** A node relied on the client to say how far it had read, and 0.7.0 does not.

**Fix:** If the client does not say so, the node takes erased names out of the lines itself, in the write that adds them. Their hashes stay the same. To refuse the lines would have cut every such restore of a snapshot from before an erasure.

**Test:** `test_late_lines_from_an_older_clients_restore_bring_no_erased_name_back` in `tests/ops/test_erasing.py`.

**Cost:** A name that the model lists again is left in, since a line does not say which of two namesakes it means. The next erasure of that name takes both out.
