# The heirs' test closed its round before the fault was known

**Found by:** a change of the layout's bytes. A model-run check of the unsteady tests traced it.

**How it showed:** `test_heirs_stop_asking_about_sums_that_wait_for_a_lost_upload` wants no question at all once the ledger knows that an upload's holders are dead.
It saw one to four in 18 of 20 seeds, and passed only by the luck of its own.

**Cause:** The test. It closed the round as soon as it had killed the holders. Their leases last 3 s, and heirs rightly ask after 1.5 s.

**Fix:** It closes once the dead nodes have left every survivor's view. It still counts every question from the start, and still wants none.
Seeds 0 to 6 all pass.

**Test:** The same, in `tests/simulation/test_found.py`. The one after it closes at once, as this one did, and wants no question from a node that knows of the loss.
