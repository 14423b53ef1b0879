Superseded by [one lasting record for each site](../site-identity.md), which mends this.

# A recovery ended a token for a namesake's revocation at another model

- **Found by** a model-run test of backups, as a lead.
- **How it showed.** Two models each had a site `a`. Both were deleted and restored, and `a` was revoked at one. A recovery from an earlier copy ended both tokens.
- **Cause.** The mark that ends a deleted model's tokens by name has no model in it, and the recovery looked for it in every model's set.
- **Fix.** It looks only in the sets of the models that take-overs link to this one.
- **Rejected.** To look only in the model's own set, by reading: a revocation at the model that a site came from would no longer end the token that it got at the heir.
- **Limit.** Between linked models a namesake's token can still end, and `site rotate` lets the site back in. `test_a_recovery_spares_a_namesake_at_a_model_that_a_take_over_links` shows that, as an expected failure. No fix was tried: the mark does not say whose token it means, and to guess wrongly would revive a revoked one.
- **Tests.** `test_a_recovery_ends_no_token_for_a_namesakes_revocation_at_another_model`, and the one after it, in `tests/recovery/test_tokens.py`.
