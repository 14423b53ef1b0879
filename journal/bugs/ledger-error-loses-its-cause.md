# A call to the ledger that ran out of time could lose its cause

**Found by:** A test of failover that failed now and then.

**How it showed:** A member answered `no leader` for 5 s, and the error said that it had kept the call waiting.

**Cause:** The deadline fell within one of the repeats, and that overwrote the member's answer.

**Fix:** A member is said to have kept a call waiting only if it has not failed since the call began.

**Test:** `test_a_call_that_runs_out_of_time_in_a_repeat_names_what_the_members_answered` in `tests/ledger/test_leaving.py`.

**Cost:** None.
