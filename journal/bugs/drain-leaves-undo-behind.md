# A drain leaves behind the files that can undo a recovery

**Found by:** a model-run test of an operator's work.

**How it showed:** After a wrong recovery, and with no `--prune`, the only node was replaced. It was called drained, and `nodes forget` took it. Without its disk, the undo gave up four of its own files.

**Cause:** `is_drained` and `only_on` know nothing of `left/`.

**Fix:** None. The bug is open, and no fix has been tried.

**Test:** An expected failure in `tests/recovery/test_leftovers.py`. It covers the drain, but not `forget`.
