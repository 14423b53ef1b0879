# Each stopped archive stayed in a node's memory

**Found by:** a model-run test of what a node assumes of its libraries.

**How it showed:** 120 stopped downloads of `pull.tar` took a node of 512 MiB to about 900.

**Cause:** That of [any cut download](cut-pull-leaks-memory.md), with the archive's whole adapter in the frame.

**Fix:** The same.

**Test:** `test_cut_downloads_leave_nothing_in_memory` in `tests/ops/test_answers.py`.
