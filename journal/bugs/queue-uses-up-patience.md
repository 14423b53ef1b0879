# Time in a node's queue used up a site's patience

**Found by:** the simulated `test_time_in_line_uses_up_no_patience`, which failed after a change to the order of a node's tasks.

**How it showed:** A crowded node was restarted, which took 15 s. A site with a patience of 30 s gave up "after 56 s without progress". That happened in 2 of 12 seeds, and in none of 24 before the change.

**Cause:** An upload waits first in the line at the door, and then for up to 20 s in the queue behind it. Only the line sends notices. The queue ends with the answer `busy`, which renews the patience,
so a node that died first left the whole wait counted as an outage. We had suspected the count in the line, which was right.

**Fix:** If a request that a node may hold ends without a node's answer, the outage counts from the last probe that was answered during that hold. This also covers an admin's slow requests.
A node that answers that it has no quorum, or stays silent past the hold, still uses up the patience.

**Test:** `test_only_the_outage_counts_after_a_wait_in_the_queue` in `tests/simulation/test_line.py`. The first test is unchanged, and passes seeds 0 to 15.

**Cost:** If a proxy cuts every held request while its nodes answer probes, a client tries for up to 20 times its patience.
