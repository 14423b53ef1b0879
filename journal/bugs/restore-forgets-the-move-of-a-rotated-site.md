# A restore forgot the take-over of a site whose token was rotated

- **Found by** a model-run check of the clients' record.
- **How it showed.** After a backup a site's token was rotated, and another model took the sites over. The old model was deleted and restored, and listed that site as revoked. Undoing the take-over left it behind, and `site rotate` succeeded while the replaced token still worked.
- **Cause.** The restore found a site's new model only by the snapshot's token.
- **Fix.** If that token has ended, it looks among the heirs for a token that came from this model, or for one that replaced the snapshot's there. It links no site that was erased since.
- **What remains.** A site that was rotated both before and after its move leaves neither trace, and looks like the heir's own namesake. A mark for each site in the take-over's write would tell, and was not tried. Revoke such a site at the heir.
- **Tests.** `test_a_restored_model_knows_where_a_site_with_a_rotated_token_has_gone`, and those after it, in `tests/ops/test_ended_tokens.py`. One case is an expected failure.
