# The dialog of a close missed a site that was flagged meanwhile

**Found by:** a model-run test of the dashboard in a browser.

**How it showed:** A flagged upload came while the dialog was open, and was published with no word of it.

**Cause:** The dialog's text is fixed as it opens, and further uploads do not stop a close.

**Fix:** Its warnings follow the round. When they change, the button is off again for a moment. An upload in the last two seconds
still goes unseen, as the dialog says; a hold covers that.

**Test:** `test_dialogs_keep_up_with_the_uploads` in `tests/ops/test_dashboard.py`.
