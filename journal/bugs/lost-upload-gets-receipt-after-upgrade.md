# A lost upload was given a receipt and not stored

**Found by:** a model-run test of backup and upgrade.

**How it showed:** Every copy of an upload was lost. Its repeat in another coding got the old receipt, and the round went on
waiting.

**Cause:** The node asked for the bytes only if their name was the receipt's.

**Fix:** Such a repeat gets 503 `lost`, which says what will help. Taking the new bytes in the old ones' place was considered. The
site's receipt would then name an upload that no version lists, and a rounded upload would be swapped for another update under
sums that may already hold it.

**Test:** `test_another_coding_gets_no_receipt_while_the_upload_is_lost` in `tests/ops/test_repeated_uploads.py`.

**Cost:** A site that cannot make the first bytes again, as after a curl push to an earlier release, needs the admin to drop its
upload.
