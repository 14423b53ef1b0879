# A pack that counts is refused as `moved` after a take-over

**Found by:** a model-run test of take-overs under load.

**How it showed:** A site's answer was lost, and the admin moved the sites. Its repeat, and its question for the upload's state, were `refused` as `moved`. The upload was in the version's receipts.

**Cause:** `access.admit` let only a form through to a model that the site has left. The Python client treats `moved` as inconclusive, but the manual tells other clients that a refusal had no effect.

**Fix:** Every route whose refusals are final gets through, and asks for the receipt as a form does. Any other upload is still refused there as `moved`.

**Test:** `test_an_accepted_pack_still_gets_its_receipt_after_a_take_over` in `tests/ops/test_uploads_after_changes.py`.
