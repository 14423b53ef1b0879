# A rollback went on needing a revision that it had

**Found by:** a model-run test of the fixes to the admin's tools.

**How it showed:** A rollback got 428, and got it again when repeated under the same key with a revision.

**Cause:** That refusal was stored as the request's outcome.

**Fix:** It is never stored.

**Test:** `test_a_request_that_lacked_its_revision_leaves_no_outcome` in `tests/rounds/test_final.py`.
