# An extra among thin adapters overruns a node's memory

**Found by:** a model-run test of the merge.

**How it showed:** With 64 sites, 448 matrices at rank 4 and one extra, a node with `memory_bytes` of 512 MiB reached 931 MiB. With 104 sites, under the advised `ulimit -d`, no version came in 130 s.

**Cause:** `Shares.bytes_of` divides an upload by rows plus columns, as if all records had one rank. So the slice of an extra is taken for far too small, and `follow` reads too far ahead.

**Fix:** None. The bug is open, and no fix has been tried.

**Test:** An expected failure in `tests/rounds/test_memory_of_extras.py`. It checks the estimate, and measures no memory. A fix that records sizes must add them to its set-up.
