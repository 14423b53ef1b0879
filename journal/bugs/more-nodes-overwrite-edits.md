# `up` with more nodes overwrote edits to `node.toml`

**Found by:** a model-run test of the ledger's members and of recovery.

**How it showed:** `up --nodes 4` replaced an operator's `memory_bytes` and `threads` without a word.

**Cause:** Their defaults follow the number of nodes, and every changed default was written.

**Fix:** Those two change only where the file still has the old default, or if the call sets them.

**Test:** `test_more_nodes_change_only_the_shares_that_were_not_edited` in `tests/deploy/test_local.py`.

**Cost:** None.
