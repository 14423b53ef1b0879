# A torn write made a whole log count as none

**Found by:** a model-run test of the core under faults.

**How it showed:** A power cut tore a member's last, unsynced write at the edge of a page. A ledger of one member never started again. With three,
and another disk rolled back, the others elected without a published version.

**Cause:** The supervisor parsed the torn record, whose rest was zeros. It then failed and reported no log, or read an index of 0, which voided every entry.

**Fix:** It ends the log where etcd does: at the first record that has a blank sector and fails its checksum. That need not be the last record,
since sectors reach the disk in any order. Checking every record's checksum would take too long in Python.

**Test:** `test_a_log_that_a_power_cut_has_torn_ends_at_its_last_whole_entry` in `tests/deploy/test_member_log.py`.

**Cost:** None that was noticed.
