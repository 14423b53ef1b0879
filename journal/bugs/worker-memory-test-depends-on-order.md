# The test of a worker's memory depended on the tests before it

**Found by:** The test suite, which failed once.

**How it showed:** A worker that filled 64 MiB was counted at 7 MiB.

**Cause:** The worker was forked from a test process with much freed memory in its heap. malloc reused those pages, so its
resident size did not grow. A node forks before it has any such memory.

**Fix:** The test fills a new mapping, with the same sizes and limit. After 200 MB of small blocks were freed, the old way was
counted at 2 MiB and the new at 66.

**Test:** `tests/rounds/test_workers.py::test_what_workers_use_is_counted`
