# A cut-off node gave a receipt for an upload that was set aside

**Found by:** a model-run test of the core under load.

**How it showed:** Five seconds after an exclusion, a repeat at a node with no link to the ledger got 200.

**Cause:** The node made sure of its view before a refusal, and not before a receipt.

**Fix:** It does so before both.

**Test:** `test_a_node_with_an_old_view_gives_no_receipt_for_an_upload_that_is_set_aside` in `tests/ops/test_repeated_uploads.py`.

**Cost:** A repeat waits for one write to the ledger, which concurrent requests share.
