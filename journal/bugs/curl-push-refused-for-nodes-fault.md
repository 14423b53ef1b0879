# A site was blamed for a node's disk

**Found by:** a model-run test of the store.

**How it showed:** A node's folder was emptied during a curl push. A good adapter was refused as no folder at all, on record
against its site.

**Cause:** The node reads a spooled form with the site's own reader, for which a file that cannot be read is the user's mistake.
Nor was the spool hashed, so bytes that changed on the disk would have been merged.

**Fix:** `Spool` hashes the files as they come, and compares them again before any refusal and before the upload is used. A
difference or a read error is a 503.

**Test:** `test_a_form_that_the_nodes_disk_spoils_is_not_blamed_on_its_site` in `tests/ops/test_repeated_uploads.py`.

**Cost:** Two hashes of each form.
