# Late work of the first round after a restore was dropped

**Found by:** the design of [carrying](../carried-once.md), which had accepted it.

**How it showed:** A site pulled the restored version, trained, and missed the close. `pull --carry` dropped the work for the restore.

**Cause:** A restore may have forgotten why work must be dropped, and nothing recorded whether the work came before it.

**Fix:** Each pull records the last restore. Work is carried if its folder pulled that version only after it.

**Test:** `test_work_that_began_after_a_restore_is_carried` in `tests/client/test_carry.py`.

**Cost:** A folder that had pulled the same version before the restore still drops that round's late work.
