# A site fetched a version that was held for an exposure

**Found by:** a model-run test of withdrawals and exposed updates.

**How it showed:** The admin asked for scores of a held version, and then turned `accept_exposure` off. The site could still fetch it.

**Cause:** Only a new request is checked for exposures, and the fetch is not.

**Fix:** The fetch and the list of open requests both ask `exposure.may_show`. The request comes back if the admin accepts exposures again.

**Test:** `test_an_earlier_request_shows_no_version_that_is_held_for_an_exposure` in `tests/client/test_withdrawn_and_later_work.py`.
