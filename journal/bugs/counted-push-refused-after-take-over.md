# A push that counted was called refused after a take-over

Superseded by [receipts for a model's life](../receipts.md), as far as the search for an earlier push goes.

**Found by:** a model-run check of the clients' record against the promises.

**How it showed:** A push was accepted, and its answer was lost. The admin moved the sites to a new model. The repeat then exited with 3, as `wrong_start`, though the upload counted in the old model.

**Cause:** The folder's earlier pushes were looked up only under the model of its last pull, and only once the start had been accepted.

**Fix:** If the folder has pushed this adapter with this weight to a model that the site has left, a refusal becomes `unknown`. The same holds where a revoked token cannot load the start.
An adapter that never left the folder is still refused, with no further request. We did not ask the old model, since the token no longer opens it.

**Test:** `test_a_push_that_counted_is_not_called_refused_after_a_take_over` in `tests/client/test_vouched_repeats.py`.

**Cost:** Only the admin can tell whether such a push counted. A folder knows nothing of a push by curl or from another folder, so its own first push of that adapter is refused.
`test_a_form_that_counted_is_not_called_refused_after_a_take_over` shows that, as an expected failure. A fix must let the site ask the old model, or call every unsent adapter unknown too.
