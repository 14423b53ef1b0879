# An election before a write was taken for one during it

**Found by:** a model's review of the fault tests that had been loosened.

**How it showed:** After a failover, a first write that took over 0.4 s ended as unknown, though the new leader was well. The failover test hid that, since it set the client's private term.

**Cause:** A slow call is given up if its member shows a newer term than the client knew when it sent. The client learnt terms only from calls that had succeeded, so its own could be long past.

**Fix:** After any failure the client asks its next member for the term, beside the call. Renewals, which a node makes all the time, bring the term too.
To take the first probe's term as the start was simpler, but would miss an election in a call's first 0.4 s, and that call would then wait out its deadline.
Our first try waited for the term before it sent. It then sent nothing over a link that loses its replies, which a fault test rightly expects.

**Test:** `test_a_slow_write_is_not_given_up_for_an_election_before_it` in `tests/ledger/test_failover.py`. The failover test no longer sets the term.

**Cost:** One local read after a failure.
