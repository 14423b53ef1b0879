# A node's restart lost the log's count of refused calls

**Found by:** a model's review of the log.

**How it showed:** After 120 refused calls and a restart, the log told of 100.

**Cause:** Calls past the ration are counted in memory, and the count is written once a minute.

**Fix:** A node that stops puts its counts among the lines that wait on its disk.

**Test:** `test_a_restart_loses_no_count_of_refused_calls` in `tests/ops/test_log.py`.

**Cost:** None. A crash still loses up to a minute's count, since a sync for each call would let a stranger load the disk.
