# An erased site's address stayed in the log

**Found by:** a model-run test of identity.

**How it showed:** The lines `withdraw` and `fetch_held` had it, under their hashes.

**Cause:** A site's lines were signed like an admin's.

**Fix:** They have no address. `erase` says that older lines may.

**Test:** `test_the_command_takes_the_upload_back_and_new_work_takes_its_place` in `tests/recovery/test_withdrawal.py`.

**Cost:** The log does not show from where a site withdrew.
