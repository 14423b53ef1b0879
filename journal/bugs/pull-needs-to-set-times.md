# No pull worked on a share that lets no one set times

**Found by:** A model-run test of the changes to a site's client, before their release.

**How it showed:** On a mount that gives all files to one user, a pull fetched everything and then ended with `EPERM`.

**Cause:** The mark of an unread base is a date, and the error of setting it was raised.

**Fix:** A file that cannot be marked counts as read.

**Test:** `tests/client/test_loaded_base.py::test_a_pull_works_where_times_cannot_be_set`

**Cost:** A stale base is not seen on such a share.
