# Nodes stayed on a member that could not commit

**Found by** a model-run test of the core under load, with a stalled disk on a follower or the leader, and with a firewall on the member's peer port.

It has the causes, fixes and tests of [the hung disk](stalled-member-disk.md) and [the token that was kept](stalled-member-keeps-token.md). It showed one more
mistake: a node that suspected its watch marked the member that its calls used, which need not be the same. It now marks the watch's.

**Tests.** `test_a_member_that_answers_probes_and_no_write_is_left` in `tests/ledger/test_leaving.py`.
`test_a_node_whose_member_renews_its_lease_and_commits_nothing_stops_serving` in `tests/simulation/test_confirming.py`.
