# Five seats had six voters

**Found by:** a model-run search for the causes of unsteady tests.

**How it showed:** Two of five members rejoined at once. Two others then lost their disks, and the three sound members had no quorum. A test
failed so in 2 of 88 runs.

**Cause:** The second member's old id could not be spared, so it stayed a voter. If the first was promoted before the second asked for its
place, the second was promoted beside its own old id. The tests listed voters by name, which hid the sixth.

**Fix:** Before its promotion a learner removes such an id if it may, and waits until there are fewer voters than seats. etcd allows one
learner at a time, so no other promotion can come between.

**Test:** `test_two_that_rejoin_at_once_make_no_sixth_voter` in `tests/ledger/test_removal.py`. Every test that lists voters now counts
their ids.

**Cost:** None.
