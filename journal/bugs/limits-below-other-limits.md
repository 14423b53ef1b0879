# Two limits were lower than what other limits allow

**Found by:** a model-run test of limits, as leads. It saw the first, and read the second in the code.

**How it showed:** A model of 65,536 matrices was created and pulled, and `push` then refused the pulled adapter. A model with over 128 MiB of facts, such as 40,000 sites
with 18,000 matrices, would be backed up and never restored.

**Cause:** An adapter's header could have 16 MiB, and a restore's facts 128 MiB.

**Fix:** The limits are 32 MiB, and the ledger's default quota of 2 GiB.

**Test:** In `tests/ops/test_limits.py`. The restore's checks only that a body of 129 MiB is read; no restore of that size was run.

**Cost:** An owner's restore can take a node several times the size of its facts in memory, outside the plan.
