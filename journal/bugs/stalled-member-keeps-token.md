# A revoked token went on downloading beside a stalled member

**Found by** a model-run test of the ledger and the operator's tools.

**How it showed.** 60 s after a revocation, a node whose member had a hung disk was ready and served that token a version.

**Cause.** A renewed lease counted as proof that the view was current. The stalled member forwards the renewal, and answers with its own old revision.

**Fix.** Only [a write](../proving-descent.md#is-the-view-current) counts.

**Test.** `test_a_node_whose_member_renews_its_lease_and_commits_nothing_stops_serving` in `tests/simulation/test_confirming.py`.

**Cost.** One empty transaction a second from each idle node.
