# A rolled-back member elected the lagging one after 30 s

**Found by:** a model-run test of the ledger and the operator's tools, and a test of the core under load.

**How it showed:** The link between the leader and one follower was cut, and the third member was rolled back. Both answered it
throughout. It started after 30 s, and a version and a receipt were gone.

**Cause:** A timeout overrode the comparison of logs, and a running member told the position that it had at its start.

**Fix:** The timeout is gone, and a running member's log is read afresh. A member that is behind does not start if those behind
would be a majority. See [the start rules](../ledger-starts.md).

**Test:** `test_a_rebooted_member_does_not_choose_between_two_that_run_and_cannot_reach_each_other` in
`tests/deploy/test_member_rules.py`, and the enumeration above it.

**Cost:** A member that reboots behind the leader during such a cut waits for the link.
