Superseded by [one lasting record for each site](../site-identity.md), which mends this.

# Open: a restore ends the token of a site at the model that took it over

- **Found by** a model-run test of going back.
- **How it showed.** A model's sites were taken over, the model was deleted, and one site was erased from it. After a restore of the old model, that site was refused at the new one.
- **Cause.** `Afterwards.heeded` finds the erasure in the log, and puts the token's hash among the ended ones, which hold for all models.
- **What failed.** Leaving the hash out when the erasure was at the restored model itself mends this case. But it revives erased sites' tokens, as on a rebuilt cluster, and six cases of `tests/ops/test_going_back.py` and `tests/recovery/test_missing_uploads.py` fail. That is worse, so it was undone.
- **Until then.** It fails safe, and `site rotate` at the new model gives the site another token.
- **Test.** `test_a_restore_takes_no_token_from_the_heir_after_an_erasure_at_the_deleted_model` in `tests/recovery/test_safeguards.py`, an expected failure.
