Superseded by [named histories](../named-history.md). `exactmerge recover` has replaced `--accept-ledger`.

# Expired uploads count as lost after `--accept-ledger`

**Found by:** a model-run test of the operator's tools.

**How it showed:** On a copy that was three rounds old, `audit` failed a sound version and a drain waited.

**Cause:** An acceptance strikes the versions that the disks have let go, and not the uploads.

**Fix:** It strikes those too: the published rounds that the note's policy has let expire, or before the first that the note still
had, since `keep_uploads` may have been raised meanwhile. The copy's open round stays listed, and its sites send again.

**Test:** `test_uploads_that_expired_after_the_copy_are_not_listed_again` in `tests/rounds/test_resuming.py`.
