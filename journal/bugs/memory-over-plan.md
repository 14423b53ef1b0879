# Finishing a matrix took more memory than the plan has for it

**Found by:** a model-run test of the arithmetic and the coders.

**How it showed:** a node with `memory_bytes` of 1,100 MiB reached 1,171, with `site_dtype` float32 and updates that moved one row far.
Under `ulimit -d` of 1,400 MiB, a float32 matrix of 4096 x 4096 was accepted, and [its second round failed for ever](stuck-under-data-limit.md).

**Cause:** `finishing_bytes` was fitted to ordinary rounds in bfloat16, where cells have one byte and few move. Float32 starts and large
updates have cells of four bytes that all move. The coder then reserved 38 bytes a cell, and the fallbacks made whole float64 temporaries.

**Fix:** The work now fits the plan, which is unchanged, so no node refuses a model that it merged before. The bytes are the same.
See [the memory plan](../memory-plan.md#the-worst-case-of-finishing). The node of the first case now reaches 558 MiB.

**Test:** `test_finishing_keeps_to_the_plan_for_float32_starts_and_for_a_far_move` in `tests/rounds/test_workers.py`. It was an expected failure that
counted numpy's memory. It now runs under a real limit on data, which counts the native coder's too, and adds an erased matrix and a rollback.

**Cost:** A read ahead of the merge is counted at its widest grid, 14 bytes a bfloat16 weight in place of 12, so fewer matrices are read before the close.
