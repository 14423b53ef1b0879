# A model whose sites were locked raised no alert

**Found by:** a model-run test of the operator's tools.

**How it showed:** Nobody ran `site confirm` after a restore. No round ended, and `round_stalled` stayed 0.

**Cause:** A lock stops the round's time as a pause does, but only a pause counted as a stall.

**Fix:** A lock counts too.

**Test:** `test_a_restore_keeps_a_later_seal_and_its_lock_shows_as_a_stall` in `tests/ops/test_backup_faults.py`.

**Cost:** None.
