# The shared heads took a node's address space

**Found by:** A model-run test of the checks in the workers.

**How it showed:** With `memory_bytes` of 4 GiB, a node ran under a `ulimit -v` of 7.5 GiB, but under one of 9.2 GiB it could start no threads.

**Cause:** The node maps a sparse file of twice its memory for the heads. It did without where the mapping failed. Where that just fitted, nothing else did.

**Fix:** A node whose address space is limited makes no such mapping, and its threads judge the uploads.

**Test:** `tests/ops/test_workers.py::test_a_node_with_little_address_space_takes_uploads`
