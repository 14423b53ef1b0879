# The overview named an older version as the newest

**Found by** a model-run test of the admin's tools.

**How it showed.** With one ledger member paused, a node's overview named version 1 after another node had answered that version 2 was published.

**Cause.** The route answered from the node's view, so that the dashboard would work without a quorum, and did not say so.

**Fix.** It makes the view current first, or answers 503. `?stale=true` asks for what the node last knew. The dashboard does that only when the cluster's status
has a `problem`, and it then warns and turns its buttons off.

`/v1/status` already makes its view current, or says in `problem` that it could not. It is the operator's only sight of a cluster without a quorum, so it stays.
A site's `status` and the admin's for one model use routes that were current already.

**Test.** `test_the_overview_is_never_out_of_date_unless_that_is_asked_for` in `tests/ops/test_remembering.py`.

**Cost.** One ledger write for each overview.
