Superseded by [learner-endings.md](../learner-endings.md), which has the fix.

# Late work takes an upload past `max_update` (open)

**Found by:** a model-run test of the clients, under faults.

**How it shows:** Each round's work is two thirds of `max_update`. One push misses its round, and is carried into the next. That upload is refused as too large, and the work of both rounds is dropped.

**Cause:** Late work is added whole to the steps taken since, and nothing compares their sum with the limit before the push. A refused upload is never carried.

**Why it is open:** No fix was built. Shrinking the sum would claim examples for steps that it no longer holds in full, and could hide a run that has diverged. The site is told of the refusal, and nothing wrong is merged.

**Test:** `test_late_work_does_not_take_an_upload_past_max_update` in `tests/train/test_overlap.py`. Its late case is an expected failure.
