# After a restore, a paused site gave up its confirmed upload for good

**Found by:** a model-run test of the known bugs.

**How it showed:** Its `wait` sent the upload again, was refused as `paused`, and forgot the receipt. After the resume the version lacked it.

**Cause:** Every refusal was taken as final.

**Fix:** Only those are that no admin can lift. After any other, the site offers the upload again when its pause changes, and once a minute, until the round closes.

**Test:** `test_a_paused_site_keeps_an_upload_that_a_restore_has_lost_until_it_is_resumed` in `tests/recovery/test_withdrawal.py`.

**Cost:** A refusal that needs the whole upload, as for `max_update`, costs that upload again each minute.
