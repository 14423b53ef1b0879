# A node ended without a word

**Found by:** a model-run check of the clients' record, and then a model-run test of the known losses.

**How it showed:** A node on SQLite once ended three seconds after a recovery, with nothing in its log. That is still unexplained, and did not recur in 107 recoveries. The test then found one way to the same picture: `cp` of the ledger's folder under running nodes cuts `ledger.db-shm`, which they have mapped, and about one copy in 50 kills a node with SIGBUS.

**Cause:** A node logged neither a fatal signal nor an orderly stop.

**Fix:** It logs each stop with its signal or error, and enables `faulthandler`.

**Test:** `test_a_node_logs_why_it_ends` in `tests/ops/test_remembering.py`.

**What remains:** That `cp` can still kill a node, which now says so. SQLite's write-ahead log needs the mapping, and no program outlasts a mapped file that is cut. A rollback journal has none, but its readers and writers block each other, and each commit takes more syncs. Nothing is lost by the crash itself.
