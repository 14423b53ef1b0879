# After a second restore, the check doubted the whole log

**Found by:** a model-run test of [the head that fixes the order](head-does-not-fix-the-order.md).

**How it showed:** A cluster was rebuilt twice. With the head from between, the check named every line, so a forged one could hide among them.

**Cause:** The head's digest of the order was compared with all lines before it, the new cluster's own included.

**Fix:** It is also compared with just the lines that the head follows. If those are in order, only the others are named.

**Test:** `test_after_a_second_restore_that_head_doubts_only_the_new_clusters_lines` in `tests/rounds/test_audit_log.py`.
