# A prune refused the list that an erasure gave

**Found by:** a model-run test of backups.

**How it showed:** After a killed backup, `site erase --backup` named an id that never came, and `snapshot prune --drop` of its list dropped nothing.

**Cause:** An erasure cannot tell a cut backup from a running one, and a prune refused any name that it did not find.

**Fix:** Once no run is unfinished, a prune warns of a time that no id begins with, and drops the others. It still refuses such a time alone, and any unknown whole id.

**Test:** `test_its_list_can_be_dropped_though_a_backup_was_cut` in `tests/ops/test_erasing.py`.

**Cost:** The list is refused until the next backup ends, which the erasure asks for anyway. A mistyped time beside a right id gets only the warning.
