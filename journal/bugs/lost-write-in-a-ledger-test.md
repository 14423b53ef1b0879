# A ledger test once reported a lost write

**Found by:** that test, on an overloaded machine.

**How it showed:** With one member rolled back and one paused, an acknowledged write was missing. The data was gone before anyone looked.

**Cause:** Not proven. Either a timed-out write landed after its repeat, which was the test's fault, or the members
[started on their timeout](third-member-silent.md) and lost it for real. [Both fit](../ledger-starts.md#three-open-questions-of-the-earlier-entries).

**Fix:** The test's writes are conditional, and no member starts on a timeout.

**Test:** `test_a_rolled_back_member_and_a_lagging_one_do_not_outvote_the_only_copy_of_a_write` in `tests/ledger/test_rejoin.py`, and
`test_a_rebooted_member_waits_for_a_silent_one_however_long_it_takes` in `tests/ledger/test_waiting.py`.
