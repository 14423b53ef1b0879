# Each waiting archive keeps a plan of its own

**Found by:** a model-run test of the system's limits.

**How it showed:** 400 sites asked for `pull.tar` of 18,432 matrices. A node of 1,024 MiB went from 155 to over 2,050.

**Cause:** `pull_archive` makes its plan, with an entry for each tensor, before it claims memory. Up to 1,000 requests wait with theirs.

**Open.** The plan should be shared, or made after the claim and counted. The test passed with a trial that makes it after the claim.

**Test:** `test_archives_that_wait_hold_no_plans_of_their_own` in `tests/simulation/test_open_memory.py`, which is expected to fail.
