# A crowd's first pulls each get a copy of the origin

**Found by:** a model-run test of overload.

**How it showed:** 500 sites pulled a model of 18,432 matrices. A node of 1,024 MiB went to over 3,200.

**Cause:** `origin` copies the document for each request, and queues all of it at once, outside any budget.

**Open.** It should be sent in steps from the cached bytes, as a manifest is. The test passed with a trial of that.

**Test:** `test_first_pulls_of_many_matrices_stay_within_the_plan` in `tests/simulation/test_open_memory.py`, which is expected to fail.
