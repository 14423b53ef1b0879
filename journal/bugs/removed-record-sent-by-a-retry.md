# A push's own retries uploaded a removed record

**Found by:** a model-run test of the sites' fixes.

**How it showed:** With two of three nodes down, 100 records left the file before any byte of the upload had. The nodes came back, and
version 1 held steps on all 100.

**Cause:** [The file was checked](removed-record-uploaded.md) once for each push, but a push tries again by itself for 30 s or more.

**Fix:** It is checked before each try that sends bytes, after the question whether an earlier one was accepted. The push ends as if it had
been interrupted, and not as refused, since an earlier try may still count and the outbox must keep it.

**Test:** `test_a_record_that_is_removed_between_two_requests_is_not_sent` in `tests/train/test_claims.py`.

**Cost:** The file is hashed for each try. A try that is under way, or waits in a node's line, is not called back.
