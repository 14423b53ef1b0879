Superseded by [one lasting record for each site](../site-identity.md). Marks by name are now read only in data from before 0.8.0.

# A revocation missed the token of a deleted model that had taken the site over

**Found by:** a model-run test of the operator's tools.

**How it showed:** A model took over another's sites, and was deleted to be rolled back. Meanwhile a site was revoked at the old model, the only one that listed it. After the restore its token pushed.

**Cause:** The mark that ends the tokens from before a deletion was written only for the model that the admin named.

**Fix:** For a site that has moved, it is written for every model that its token may have come to. That covers a rotation and an erasure too.

**Test:** `test_a_token_ends_at_the_old_model_while_the_one_that_took_it_is_deleted` in `tests/ops/test_takeover.py`.

**Cost:** A namesake that such a model enrolled itself also comes back without its token. The restore names it.
