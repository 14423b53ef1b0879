# An upload that had lost its copies was sent again with removed records

**Found by:** a model-run review of [the fix for lost receipts](resend-holds-removed-records.md).

**How it showed:** The only copy of an accepted upload was deleted, and a record then left the site's file. The next command in that folder sent the upload again.

**Cause:** Three places sent a kept upload again, and only the one for a lost receipt looked at the records. Reading the check showed three more holes:

- A round's second training replaced the list of records, and its first upload stayed in the outbox. A second restore could have asked for that one.
- A file with the same bytes passed, even if `train` now read another field of it, such as the redacted text.
- When `train` was given a new file, other commands in its folder still went by the old one.

**Fix:** `send_again` is the one way to send a kept upload, and checks before each try. An upload that lacks a record is deleted before its list is replaced. `train` compares the records as it reads them now.
Once it finds one missing, no other command trusts the old file. A file that cannot be read only delays the upload, where it used to give it up for good.

**Test:** `test_an_upload_without_a_copy_is_sent_again_only_while_its_records_are_there` and the next two in `tests/train/test_claims.py`, and the last in `tests/train/test_source.py`.

**Cost:** Such a round waits for the admin's `round drop`, and lacks that site. A patient's withdrawal outranks a receipt whose bytes are gone.
