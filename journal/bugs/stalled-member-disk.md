# One ledger member with a hung disk stopped the nodes that used it

**Found by** model-run tests of the ledger and of the core under load, the second also with the member's peer port blocked.

**How it showed.** No round for over 60 s while the other two members took writes, and `/ready` was 200 everywhere.

**Cause.** The client's probe is a read, which such a member answers from memory. A call that ran out of time did not count against its member, so the next went there too.

**Fix.** A member that lets a call run out of time goes to the back of the line. Each node also [tries a write every second](../proving-descent.md#is-the-view-current),
so it leaves the member before a request needs it, and a watch that is left behind there is started afresh elsewhere.

**Tests.** `test_a_member_that_answers_probes_and_no_write_is_left` in `tests/ledger/test_leaving.py`.
`test_a_node_whose_member_renews_its_lease_and_commits_nothing_stops_serving` in `tests/simulation/test_confirming.py`.

**Cost.** Such a fault still takes a node out for about 10 s: 5 for the call and 4 for the watch.
