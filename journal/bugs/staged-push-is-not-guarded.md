# A staged upload counted although its records were removed while its pieces left

**Found by:** a reading of [the fix for a wait in line](withdrawn-while-in-line.md).

**How it showed:** A stand-in for a proxy with a limit on bodies took an upload in pieces. The guard would by then have refused it, and the request that names the pieces was sent.

**Cause:** The guard ran at the start of a try, and at most once more before bytes. That last request has no bytes.

**Fix:** The guard always runs between the last piece and that request. The ids of replaced ledgers needed no change, since every request has them.

**Test:** `test_a_staged_upload_is_guarded_again_before_the_request_that_makes_it_count` in `tests/client/test_core.py`.

**Cost:** A staged push of `train` hashes its file once more. The pieces of a halted upload stay on the nodes for up to an hour.
