# A web proxy's rate limit ended a waiting site

**Found by:** a model-run test of the clients.

**How it showed:** The proxy of `HTTPS_PROXY` answered CONNECT with 429 for 15 s. `pull --wait` and `train` exited with 1.

**Cause:** Answers to CONNECT had a rule of their own, by which every status under 500 was final.

**Fix:** They go by the list of passing statuses that all other answers go by.

**Test:** `test_a_web_proxy_that_says_later_is_an_outage` in `tests/client/test_links.py`.

**Cost:** None.
