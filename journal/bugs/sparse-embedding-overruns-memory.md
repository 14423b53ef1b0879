# A sparsely changed embedding overruns a node's memory

**Found by:** a model-run test of the merge.

**How it showed:** Each of 36 sites changed 0.2% of the rows of an embedding of 16384 x 512. After a restart, a node with `memory_bytes` of 1,300 MiB reached 1,605 MiB. The round was still published.

**Cause:** `Sums._add_records` decodes 16 runs while it holds the last 16, however large they are. The wave counts only coded bytes, and the plan has nothing for decoded records.

**Fix:** None. The bug is open, and no fix has been tried.

**Test:** An expected failure in `tests/rounds/test_memory_of_extras.py`. With stand-ins for the decoder and the sum, it counts the bytes that are decoded and not yet added.
