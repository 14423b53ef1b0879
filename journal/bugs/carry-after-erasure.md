# Work was carried twice after an erasure

**Found by:** model-run tests of the clients' record and of the known suspects.

**How it showed:** A site was erased and enrolled again under its name. `pull --carry` then called its last work late. Work that had counted
was in the model 2.000 times, and an upload that the erasure had set aside came back.

**Cause:** The site's last receipt alone decides whether work has counted. An erasure deletes it, and a missing receipt read as lateness.

**Fix:** The cluster says from which round on its receipts are whole for this name (`receipts_from`). Older work without a receipt is
dropped. The enrolment's first round would not do, since an erasure and an enrolment can fall into one round. Nor would the folder's own
note of the push, which a copy lacks.

**Test:** `test_an_erased_site_that_is_enrolled_again_carries_nothing_from_before` in `tests/client/test_carry.py`.

**Cost:** A name that is enrolled again cannot carry late work from its first round.
