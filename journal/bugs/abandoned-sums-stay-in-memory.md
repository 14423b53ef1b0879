# Sums that were called off stayed in memory

**Found by:** a model-run test of many nodes with little memory.

**How it showed:** One exclusion in each of three models took a node of 1,500 MiB to 2,081.

**Cause:** A cancelled task keeps its error, whose traceback kept the frames that held the sums, while their room was lent again.

**Fix:** A job ends with an error that has no traceback. Clearing the dictionary of sums was the first idea, but lists and
closures in those frames hold them too.

**Test:** `test_a_cancelled_job_keeps_no_sum` in `tests/rounds/test_merger_bounds.py`.
