# One slow timing of a core confirmed itself

**Found** by reading the change that [times a core less often](../cheap-uploads.md). It was never released.

**How it showed.** A healthy node would step aside for 60 s, and hang up on its sites, after one product that stalled for a sixth of a second.

**Cause.** A node needs three slow timings in a row for that. But the stopwatch trusted any timing that the thread's own clock had counted too, and gave it again when it was asked twice more.
That clock counts page faults, and on some VMs the time that the host takes.

**Fix.** A timing that makes the node suspect is not trusted, so each of the three is a new product.

**Test.** `tests/store/test_stopwatch.py`, `test_one_slow_timing_does_not_confirm_itself`.

**Cost.** None on a healthy node.
