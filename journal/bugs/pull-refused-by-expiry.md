# A pull was refused since its version had just expired

**Found by.** A model-run test of the core under load.

**How it showed.** `pull --wait` exited with 3 and `not_found`.

**Cause.** The newest manifest was fetched outside the retry for expired versions.

**Fix.** The site asks again, for as long as the newest version is another.

**Test.** `tests/client/test_outages.py`: `test_a_version_that_expires_as_it_is_named_gives_way_to_the_next`.

**Cost.** None.
