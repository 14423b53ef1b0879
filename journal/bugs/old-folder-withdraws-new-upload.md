# An old folder withdrew the upload of a site that was enrolled anew

**Found by:** a model-run test of the known bugs.

**How it showed:** A site withdrew, was erased and enrolled again, and pushed. A call from its old folder then set that upload aside.

**Cause:** The new record lacked the withdrawal, so the folder told it again.

**Fix:** A new record inherits the withdrawals of each that had its name at the model.

**Test:** `test_an_old_folder_leaves_the_upload_of_a_site_that_was_enrolled_anew` in `tests/recovery/test_withdrawal.py`.
