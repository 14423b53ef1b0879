# One slow archive shuts out all others

**Found by:** a model-run test of the system's limits.

**How it showed:** While one site read at 10 Mbit/s, three tries for another model's archive of a few kilobytes each got 503.

**Cause:** `pull_archive` claims the adapter and three times the largest matrix for the whole transfer. The budget has no spare, so an order among its waiters does not help.

**Open.** A start should be sent tile by tile, and the budget needs a spare. The test passes if the first site's link is quick.

**Test:** `test_a_slow_archive_leaves_room_for_another_models_tiny_one` in `tests/simulation/test_open_slow_readers.py`, which is expected to fail.
