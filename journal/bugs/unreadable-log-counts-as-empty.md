# A member whose log could not be read said that it had none

**Found by:** a model-run test of the core under faults.

**How it showed:** After a reboot one member's disk gave read errors for 15 s, and another's had been rolled back. The other two elected
at once, without a published version and an acknowledged upload. Beside a quorum, such a member removed itself before it had a working disk to rejoin with.

**Cause:** A read error gave the same answer as a log that is gone.

**Fix:** It is now a state of its own. The member waits and says why, and is silent to the others. If it saw them commit a write meanwhile, it is
vouched for once its log can be read. The same mistake was mended in the reading of snapshots, in the listing of folders, and where
etcd's own stops were taken for damage.

**Test:** `test_the_others_wait_for_a_member_whose_log_cannot_be_read` and the one after it in `tests/ledger/test_waiting.py`, and
`test_data_that_cannot_be_read_is_neither_missing_nor_damaged` in `tests/deploy/test_member_log.py`.

**Cost:** A member with a lasting bad sector rejoins only once an operator has moved its data away.
