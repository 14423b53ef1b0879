# A large embedding from 0.6.0 needed a larger node

**Found by:** comparing [the two releases' plans](../memory-of-whole-matrices.md).

**How it showed:** A matrix of 4096 x 151665 without tiles was planned at 27.7 GB against 26.3, and the worst shape at 14% more. Its rounds could stop after the upgrade.

**Cause:** With an odd number of columns a strip has 1,024 rows, and each thread held one in float64.

**Fix:** Such a matrix is finished by one thread, which holds two strips at most. The bytes stay the same. Strips that begin within a packed run would keep the threads,
but would change the packing and every reader of a residual, for old models only.

At a `max_rank` of 256 the plan is still over that of 0.6.0: by 2.4% for 2048 x 128257, and by 0.8% for 4096 x 151665. It is no more than in 0.7.0.

**Test:** `test_a_model_needs_no_larger_a_node_than_in_0_6_0` in `tests/flow/test_memory.py`, and the shape 3072 x 5505 under a data limit in `tests/rounds/test_workers.py`.

**Cost:** Such a matrix takes up to four times as long after the close.
