# Five members passed over a newer log that was there and answered

**Found by:** a model-run follow-up of other tests' leads.

**How it showed:** One of five was dead and one rolled back. That one and two laggards elected a leader, while the member with
every write was answering them.

**Cause:** Once any member had been silent for 10 s, everybody started, before logs were compared.

**Fix:** Logs are always compared, also after an operator's word. Silent members are counted as if they ran and were behind.

**Test:** `test_no_majority_that_lacks_a_write_starts_whoever_is_silent_or_rolled_back` and
`test_logs_are_still_compared_among_those_that_go_on_without_a_member` in `tests/deploy/test_member_rules.py`.

**Cost:** With one of five silent and no quorum, two rebooted members are enough to make them wait.
