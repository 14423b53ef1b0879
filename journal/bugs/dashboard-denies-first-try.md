# The dashboard said that nothing was changed, after a try that had landed

**Found by:** a model's reading of the dashboard's fixes, and then shown in a browser.

**How it showed:** An exclusion landed and its answer was lost. The admin's token was ended, and the second try got 401. The dialog said
"Nothing was changed", and offered Cancel.

**Cause:** It took each refusal as the outcome of all tries. One that comes before the request's key is looked up says nothing of an earlier try.

**Fix:** After a try of unknown fate, such refusals leave the outcome unknown, as in the Python client.

**Test:** `test_a_refused_retry_does_not_deny_what_the_first_try_did` in `tests/ops/test_dashboard.py`.
