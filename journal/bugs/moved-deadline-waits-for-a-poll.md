# A site missed a deadline that was moved to within a poll

**Found by:** a model-run test of a whole programme.

**How it showed:** The admin set rounds of 4 s, and a training site heard of it when its poll ended, 8 s later.

**Cause:** A poll did not say which deadline its site knew. Ending it at any change would not do, since a change can come between two polls.

**Fix:** A training site sends that deadline, and the node answers once the round has another. A close takes the deadline away, so the site now stops then too. Nodes of 0.7.0 pass over the field.

**Test:** `test_a_moved_deadline_does_not_wait_for_the_end_of_a_poll` in `tests/train/test_deadline.py`.

**Cost:** One more answer to each site that is still training, when the deadline moves or the round closes.
