# A crowd that catches up gets copies that no budget counts

**Found by:** a model-run test of overload.

**How it showed:** 300 sites caught up on eight lanes each. A node of 1,024 MiB went from 440 to 1,631, and to 2,064 for ranges of `base`.

**Cause:** `_part` copies each chunk of a syndrome for its reader, and `_send_pieces` copies the last 768 KiB of a large piece. The plan allows a connection 128 KiB.

**Open.** The copies should be claimed from a budget until they have left. The test reads ranges of `base`, so it covers only the second place.

**Test:** `test_a_crowd_that_reads_ranges_stays_within_the_plan` in `tests/simulation/test_open_memory.py`, which is expected to fail.
