# A form that was damaged on a node's disk was merged

**Found by:** model-run tests of the core and of the clients, each by itself.

**How it showed:** One bit flipped in a node's spool file while a slow curl push was arriving. The site got a receipt, and the
version was wrong. A read error there killed the node with SIGBUS.

**Cause:** The form was hashed only after it had been read back from the disk, through a mapping.

**Fix:** [The spool is hashed as it comes](curl-push-refused-for-nodes-fault.md), and compared by plain reads both before it is
mapped and after the upload is made.

**Test:** `test_a_form_that_the_nodes_disk_spoils_is_not_blamed_on_its_site` in `tests/ops/test_repeated_uploads.py`.
