# A float32 model stuck on nodes under a tight `ulimit -d`

**Found by:** a model-run test of the arithmetic and the coders.

**How it showed:** nodes with 1,400 MiB accepted a float32 matrix of 4096 x 4096 and published round 1. Round 2 failed with MemoryError on
every node until the limit was lifted, and `status` said only that it waited for the merge.

**Cause:** [Finishing passed the plan](memory-over-plan.md), most of it in pages that were reserved and never written. The limit counts those.

**Fix:** The same. And `status` now [names a merge's error](failing-merge-is-not-named.md).

**Test:** The one that is named there.
