# After an upgrade, a counted upload was told that it had not counted

**Found by:** a model-run test of backup and upgrade.

**How it showed:** The repeat of a push that 0.3.0 had accepted got `round_closed`.

**Cause:** That release's receipts do not name the factors, and the same adapter has other bytes today.

**Fix:** If the round has such a receipt of the site, the answer is `forgotten`.

**Test:** `test_a_receipt_without_its_factors_denies_no_repeat` in `tests/ops/test_repeated_uploads.py`.
