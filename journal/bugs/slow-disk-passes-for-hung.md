# Nodes on a slow disk called themselves hung

**Found by:** a search for why [`stand-in`](../stand-in.md) is slow, on a model of a slow disk.

**How it showed:** Up to all eight nodes were shown as `slow` at once, with no line in their logs. Their uploads were then written again elsewhere, to the same disk.

**Cause:** The trial write waited for one of the 48 threads that sync blobs, and that wait counted as the disk's. A hang knows no limit of one node in sixteen, since a disk that hangs can do no work.

**Fix:** The trial has a thread of its own. It can still wait in the device's queue, so its 10 s begin anew whenever a call that was ahead of it ends. Later calls excuse nothing, or a disk whose reads hang would be excused by its writes.

**Test:** `test_a_node_does_not_take_a_queue_of_syncs_for_a_disk_that_hangs` in `tests/simulation/test_slow_disks.py`, and the last in `tests/flow/test_soundness.py`.

**Cost:** A disk that stops is noticed 10 s after the last of those calls, and not 10 s after the trial began.
