# An audit passed with damaged copies of a manifest

**Found by:** a model-run test of admins and scores.

**How it showed:** After an erasure, two of three copies of a version's manifest were damaged, and the audit passed.

**Cause:** The check chose blobs by the version's number, and an erasure stores that blob under a later round.

**Fix:** It also takes the blob that the version names.

**Test:** `test_it_checks_the_manifest_that_an_erasure_has_stored_anew` in `tests/ops/test_audit.py`.
