# A recovery listed an erased upload again

**Found by:** a model-run test of the operator's tools.

**How it showed:** After a recovery from before an erasure, the site's upload to a published round passed for lost. `audit` exited
with 1, and `blobs_unreachable` was 1. If a node had been down during the erasure, its copy was spread to all the others.
Erasing again changed neither.

**Cause:** The recovery took over the version's later receipts, which have the made-up name, but kept the earlier list of uploads.
The second erasure found no receipt of the site, and so no upload.

**Fix:** With a version's later receipts, the new ledger also drops that round's uploads that the later history had deleted.
An audit calls them erased, even before the erasure is repeated.

**Test:** `test_one_from_before_an_erasure_does_not_list_the_erased_upload_to_a_published_round_again` in
`tests/recovery/test_admins.py`.

**Cost:** That round's uploads that had expired in the later history are dropped too. A ledger that 0.7.0 has already founded in
this way lists the upload until the erasure is repeated, which now also looks for the receipt under the site's alias.
`tests/upgrade/test_recovering.py` shows that with 0.7.0 itself.
