# A download outlived its token

**Found by:** a model-run test of the admin's tools.

**How it showed:** A site that was revoked during a slow download got the remaining 87 MB, as much later as it liked.

**Cause:** The token was checked only when the request came.

**Fix:** `Call.write` checks it before each step, and each second within one. It also cuts the answer if the node has been out of
touch for so long that it could have missed a revocation.

**Test:** `test_a_download_ends_with_its_token` in `tests/ops/test_answers.py`.

**Cost:** A node that loses the ledger for 30 s cuts its downloads. The client resumes them elsewhere, and a `pull.tar` must begin
again.
