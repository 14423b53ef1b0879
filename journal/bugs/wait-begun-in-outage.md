# A wait that began during an outage gave up

**Found by.** A model-run test of the client.

**How it showed.** `pull --wait --timeout 90s` exited with 4 after its patience.

**Cause.** The first request stood outside the retries, so that a wrong URL would show.

**Fix.** That holds only in a folder that has never reached a cluster. `behind` still ends a wait at its start, since it
tells the site what to do.

**Test.** `tests/client/test_outages.py`: `test_a_wait_that_begins_in_an_outage_outlasts_it_unless_the_folder_is_new`.

**Cost.** With a wrong URL, a wait in a used folder goes on, with a warning each time its patience ends.
