# A caching proxy served the model with no token

**Found by:** a model-run test of pull and push.

**How it showed:** Behind an ordinary caching nginx, a request with no token got a whole `pull.tar`, and a site's raw upload.

**Cause:** Each route set its own `Cache-Control`, and the streamed ones set none.

**Fix:** One hook gives every answer `no-store`, unless its route has chosen `private`.

**Test:** `test_no_answer_may_be_kept_by_a_shared_cache` in `tests/ops/test_answers.py`.
