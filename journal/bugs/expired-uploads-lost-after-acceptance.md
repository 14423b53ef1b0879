# Expired uploads count as lost after `--accept-ledger`

**Found by:** a model-run test of the operator's tools.

**How it showed:** On a copy that was three rounds old, `audit` failed a sound version and a drain waited.

**Cause:** An acceptance strikes the versions that the disks have let go, and not the uploads.

**Fix:** Open, and not yet tried. Strike those too.

**Test:** `test_uploads_that_expired_after_the_copy_are_not_listed_again` in `tests/rounds/test_resuming.py`, expected to fail.
