# A node that came back wrote an erased name into the log

**Found by:** a model-run test of the operator's tools.

**How it showed:** A node without the ledger noted a call about a site. The site was erased, the node came back, and the log had the name again.

**Cause:** The line waited on the node's disk, where no erasure looks. A line about a read of uploads could race an erasure too.

**Fix:** Both kinds lose the names of erased sites in the write that adds them.

**Test:** `test_a_line_that_has_waited_on_a_node_brings_no_erased_name_back` in `tests/rounds/test_audit_log.py`.
