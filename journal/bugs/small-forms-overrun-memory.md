# Small adapters pushed with curl took twice a node's memory

**Found by:** a model-run test of the core.

**How it showed:** 32 sites pushed fresh adapters of 0.5 MB at once, for float32 matrices of 4096 x 4096. A node with `memory_bytes` of 2,048 MiB
took 4,155 MiB. Under `ulimit -d`, most of the pushes got `internal`.

**Cause:** A form claimed twice its own size. But a fresh adapter is compared with the base, as are copies of tensors and extras, and making one
matrix of that start took 400 MiB.

**Fix:** `form_bytes` in `flow/memory.py` adds the largest start and what is held beside it. The same pushes now take 596 MiB. A second claim, made
only when the base is read, was weighed and dropped: forms that hold the first would wait for each other.

**Test:** `test_many_small_forms_that_are_compared_with_a_large_base_stay_within_the_memory` in `tests/store/test_bounded.py`.

**Cost:** With large matrices a node converts one form at a time. On a busy machine those 32 pushes took 71 s, where they had taken 21 s.
Pushes of the Python client are not affected.
