# A returning node ended the token that had replaced a lost one

**Found by:** a model-run test of restores.

**How it showed:** A model had been restored once. A recovery lost a site's rotation, which only an absent node had seen, and the operator rotated again.
When the node returned, it revoked the new token.

**Cause:** A rotation ends the site's tokens in other histories by the site's name. Nothing asked whether the token was newer than that mark.

**Fix:** A mark by name spares a token that an admin gave after the model was last put back, if the history of the mark knows nothing of that rotation.

**Test:** `test_a_returning_node_ends_no_token_that_was_given_after_the_recovery` in `tests/rounds/test_ended_tokens.py`.

**Cost:** By reading, a site that is enrolled anew, and not rotated, leaves no such trace. Its token still ends, and `site rotate` lets it back in.
