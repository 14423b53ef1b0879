# A restore wrote lines of the log twice

**Found by:** a model-run test of the operator's tools.

**How it showed:** A node was paused during a restore, or two restores ran at once. Lines stood twice, and `log --head` then failed for ever, even with the head that it had just printed.

**Cause:** The client compared with the log once, at its start. The node compared only with the last lines, which are still in the ledger.

**Fix:** Each request says how far its sender has read. The node refuses it as `stale` if any later line has left the ledger, and the client reads on. Reading the files on the node would have taken quadratic time. A log that already has doubles passes with [its new head](head-does-not-fix-the-order.md).

**Test:** `test_a_restore_adds_no_line_again_that_another_has_added_and_that_has_left_the_ledger` in `tests/ops/test_log.py`.

**Cost:** A restore reads back the lines that it adds.
