# Each search for a receipt reads the volumes for itself

**Found by:** a model-run test of overload.

**How it showed:** 2,000 sites with twelve rounds asked together. A node of 512 MiB went to 1,419 in one run and 4,073 in another.

**Cause:** `lines_of` reads and decodes each volume anew for each request, with no cache and no budget.

**Open.** Searches should share their reads, and claim their memory. The test counts the reads, and passed with a trial that shares them.

**Test:** `test_searches_for_receipts_that_come_together_share_their_reads` in `tests/simulation/test_open_memory.py`, which is expected to fail.
