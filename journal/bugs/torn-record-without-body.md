# A torn record could pass for an entry with index 0

**Found by:** A model-run test of the members' supervisor, before its release. It was a lead, and no real power cut has shown it.

**How it showed:** A script tore a log by appending the start of a copy of its last record. In 9 of 5,995 such tears the log then
read as ending at index 0, which would rank it behind any other. None of 2,695 tears of new records did.

**Cause:** The tear left the last record's checksum and no body, and an empty body does not change the running checksum.

**Fix:** A record with a blank sector and no body is torn.

**Test:** `test_a_torn_record_that_repeats_the_last_checksum_is_no_entry` in `tests/deploy/test_member_log.py`.

**Cost:** None.
