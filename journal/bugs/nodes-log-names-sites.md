# An erased site's name stayed in the nodes' own logs

**Found by:** a model-run [test of erasure](../security-tested.md).

**How it showed:** Each refused upload was logged with the site's name, and no erasure reaches a host's journal.

**Cause:** A node logged what it need not. `exactmerge refusals` has the names, in a place that an erasure reaches.

**Fix:** The line names only the model. An error can quote a name too, so the log's formatter puts `[site]` for each quoted name of a listed or erased site, and for the name in a ledger key.

**Test:** `test_a_nodes_own_log_names_no_site` and the next in `tests/ops/test_erasing.py`.

**Cost:** The log alone does not say whose upload was refused.

## What remains

What earlier releases have logged stays. So does the name in the ledger's files. After an erasure we compacted etcd and defragmented a member. The name left its database, and stayed in its write-ahead log, which etcd has no call to rewrite.
Only a ledger that never holds a name in the clear would close that, and nearly every key and line would change. `test_an_erased_name_is_in_no_file_of_the_ledger` in `tests/ops/test_open_bugs.py` is expected to fail.
