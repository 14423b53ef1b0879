# A slow first pull holds up quick ones

**Found by:** a model-run test of the system's limits.

**How it showed:** A site with no limit on its link had not ended its pull when one at 25 Mbit/s had 89% of its own. That is still so with [one queue](../one-queue.md).

**Cause:** `_send_pieces` holds a whole piece in the cache while it sends it, so the room is free only at the slow link's pace.

**Open.** A piece for which the cache has no room should be sent past it, in steps. The test passes if the first site's link is quick.

**Test:** `test_a_slow_first_pull_does_not_hold_up_a_quick_one` in `tests/simulation/test_open_slow_readers.py`, which is expected to fail.
