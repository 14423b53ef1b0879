Superseded by [one lasting record for each site](../site-identity.md). Marks by name are now read only in data from before 0.8.0.

# A restore ended a token that nobody had revoked

**Found by:** a model-run test of the fix for [a revoked token that came back](revoked-token-returns-on-a-new-cluster.md).

**How it showed:** A site was taken over, erased at the new model, and enrolled there anew. Its name was revoked at the old model. A restore of the new model then ended the new token.

**Cause:** The restore traced a site to its old model by names alone. A later model with the heir's name was hit too.

**Fix:** It goes by the heir's id, and stops at a model where that name was erased, unless the token itself came from further back.

**Test:** `test_but_it_spares_a_namesake_that_never_came_from_there` in `tests/ops/test_going_back.py`.
