Superseded by [one lasting record for each site](../site-identity.md). A restore now seeks ended tokens in the log only for a snapshot from before 0.8.0.

# A revoked token came back with a deleted model on a rebuilt cluster

**Found by:** a model-run test of the operator's tools.

**How it showed:** A model took sites over and was deleted, and the cluster was rebuilt. A site was revoked at its old model. After `restore --model` and `site confirm`, its token got an upload accepted.

**Cause:** The new ledger knew nothing of the deleted model, so the revocation had nothing to mark.

**Fix:** As [for an erasure](erased-site-returns-on-a-new-cluster.md), the restore reads the later logs. A revocation there ends the token if it names the model, or one that the site came from, and no new model had that name by then. Restoring the count of deletions was the other way, but rival histories give the same number to different deletions.

**Test:** `test_a_revocation_at_the_old_model_reaches_a_deleted_one_on_a_rebuilt_cluster` in `tests/ops/test_going_back.py`.

That fix [ended too much](restore-ends-a-namesakes-token.md) in one way, and [too little](restore-overlooks-ended-tokens-in-the-log.md) in two.
