# The float64 stack made nodes too small for their models

**Found by:** the case of [a sparse embedding](sparse-embedding-overruns-memory.md), whose node of 1,300 MiB was refused once all products were in float64.

**How it showed:** A matrix of 65536 x 128 needed a node of 1,308 MiB, against 1,224 in 0.7.0. After the upgrade, a model that had just fitted would have waited for ever.

**Cause:** The stack of floats grew by up to 1,024 bytes for each row and column. Only large square matrices made up for that, by stacking half as many components.

**Fix:** The stack of integers gives up as many bytes, which is at most 615 of its 3,072 components. If too few are left, there is no such stack.
Lowering only the estimate was the other way, but a round with both rounded and lossless uploads does fill both stacks.

**Test:** `test_a_model_needs_no_larger_a_node_than_in_0_7_0` in `tests/flow/test_memory.py`.

**Cost:** Rounded uploads to a matrix with over 38,000 rows and under 870 columns, or the reverse, are multiplied in float64.
