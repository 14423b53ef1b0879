# A cut-off node gave a receipt for an upload that was set aside

**Found by:** a model-run test of the core under load.

**How it showed:** Five seconds after an exclusion, a repeat at a node with no link to the ledger got 200.

**Cause:** The node made sure of its view before a refusal, and not before a receipt.

**Fix:** It does so before both.

**Test:** `test_a_node_with_an_old_view_gives_no_receipt_for_an_upload_that_is_set_aside` in `tests/ops/test_repeated_uploads.py`.

**Cost:** A repeat waits for one write to the ledger, which concurrent requests share.

**The case that showed it** looked for the site's kept upload by its file name under `.exactmerge/`, which now begins with the model's id. The manual never gave
those names. The copy's pattern takes either name, and nothing else differs. On 2ad6f79 the corrected copy still shows the bug (200 and the receipt),
and its control passes. With the fix both pass (503 `no_quorum`, and 409 `set_aside`).
