# A float32 model can stick on nodes under a tight `ulimit -d` (open)

**Found by:** a model-run test of the arithmetic and the coders.

**How it showed:** nodes with 1,400 MiB accepted a float32 matrix of 4096 x 4096 and published round 1. Round 2 failed with MemoryError on
every node until the limit was lifted, and `status` said only that it waited for the merge.

**Cause, and what is left to try:** [the plan is too small for float32 starts](memory-over-plan.md). `status` should also name the error.

**Test:** the float32 case of the expected failure that is named there.
