Superseded by [one lasting record for each site](../site-identity.md), which mends this.

# Open: a restore forgets the take-over of a site whose token was rotated

- **Found by** a model-run check of the clients' record.
- **How it showed.** After a backup a site's token was rotated, and another model took the sites over. The old model was deleted and restored, and listed that site as revoked. Undoing the take-over left it behind, and `site rotate` succeeded while the replaced token still worked. A rotation after the move does the same.
- **Cause.** The restore finds a site's new model only by the snapshot's token.
- **What failed.** Looking among the heirs for a token that came from this model, or for one that replaced the snapshot's there. That [let a revoked site back in](restore-turns-a-revocation-into-a-move.md), so it was undone. It also missed a site that was rotated both before and after its move.
- **Not tried.** A mark for each site in the take-over's write, with one for each revocation.
- **Until then.** Revoke such a site at the heir. To bring it back, revoke it there and use `site rotate` at the old model.
- **Tests.** `test_a_restored_model_knows_where_a_site_with_a_rotated_token_has_gone`, and the one after it, in `tests/ops/test_ended_tokens.py`, are expected failures.
