# A replaced worker had a low priority, and a stopped one outlived its node

**Found by:** A model-run test that stopped and killed workers and nodes during uploads, merges and folds.

**How it showed:** 16 of 34 replacements ran at a niceness of 2 for good, though sites wait for what workers finish. A worker that was stopped when its node was killed stayed, with its memory.

**Cause:** A replacement was started by whichever thread had lost a worker, and inherited its priority. A worker learned of its node's end only by reading its link.

**Fix:** One thread, which lives as long as the node, starts all replacements. The kernel kills a worker when the thread that started it ends.

**Test:** `tests/rounds/test_workers.py::test_a_replacement_takes_neither_the_priority_nor_the_fate_of_the_thread_that_lost_a_worker` and `tests/ops/test_workers.py::test_workers_end_with_a_node_that_is_killed`
