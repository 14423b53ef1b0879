Superseded by [receipts for a model's life](../receipts.md), as far as the search for an earlier push goes.

# An adapter that curl had brought in was refused in a workspace that had pulled since

**Found by:** a model-run test of the clients and connectors.

**How it showed:** `push` gave `wrong_start`, and advised to train again, for an adapter that had counted.

**Cause:** `push` knew an earlier round's adapter only by the workspace's own list of pushes. Any other met the check of its stamp first.

**Fix:** After a refusal, an adapter whose stamp names another pull of the model is read against that start, and its receipt is looked for. Nothing is sent. The refusal stands if the site has
no upload in that round or since. An adapter without a stamp names no round, so it is read against the start of the site's last upload, at rank 0 and at its own. Only the right reading gives that upload's digest.
[At first](earlier-form-refused.md) the refusal also stood for such an adapter of an earlier upload, and once the start has expired, against which it would be read. `forgotten`
was weighed there, but the usual such push is of a stale adapter that was never sent, and the refusal tells its site the cause.

**Test:** `test_a_form_that_counted_gets_its_receipt_from_a_workspace_that_has_pulled_since` in `tests/client/test_vouched_repeats.py`. The one after it has no stamp.

**Cost:** The refusal of an adapter from another pull takes a request, so while the cluster is down the answer is that it is unavailable.

**A regression:** Version 0 and pinned versions outlast their rounds' receipts, so a stale adapter of one got `forgotten` all the same, as a model-run test of the fix found. The refusal now stands there too
(`test_an_adapter_that_was_never_sent_is_refused_though_its_round_is_forgotten`).
