# Copies stayed out for minutes after slow read errors

**Found by:** a model-run test of the fixes to the store.

**How it showed:** Shared storage was away for a minute, and each read failed after a time-out of 6 s. No site could pull for
minutes after its return.

**Cause:** A copy in doubt rests 50 times as long as its last read took, also when that read had only waited.

**Fix:** After a read that failed, the rest is a second.

**Test:** `test_copies_count_again_soon_after_errors_that_were_slow_to_come` in `tests/simulation/test_disks.py`.
