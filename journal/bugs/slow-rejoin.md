# A member's rejoin once took over 8 s

**Found by:** a model-run check of the promises.

**How it showed:** A second member was cut off meanwhile, and no round was published for 98 s.

**Cause:** Most likely etcd's wait of 7 s after a newcomer's first proposal is lost.
[Killing the leader at that moment](../ledger-starts.md#three-open-questions-of-the-earlier-entries) gave such times in four rejoins of six.

**Fix:** None is needed. That time is etcd's own, and with two members of three away the rounds were right to wait. They went on at the healing.

**Test:** None of the delay. `test_a_rejoin_that_is_killed_at_each_step_is_taken_up_again` in `tests/ledger/test_rejoin.py` shows that a rejoin ends.
