# A returning node ended the token that had replaced a lost one

**Found by:** a model-run test of restores.

**How it showed:** A model had been restored once. A recovery lost a site's rotation, which only an absent node had seen, and the operator rotated again.
When the node returned, it revoked the new token.

**Cause:** A rotation ends the site's tokens in other histories by the site's name. Nothing asked whether the token was newer than that mark.

**Fix:** A mark by name spares a token that an admin gave after the model was last put back, if the mark's history is from before that. The model's list of forks shows it.

A first attempt asked only whether the other history knew of the rotation. That missed a second recovery, whose candidates include the chosen one.
To ask it of each candidate apart would have revived a token that a later history had revoked without knowing of it.

**Tests:** `test_a_returning_node_ends_no_token_that_was_given_after_the_recovery` and `test_a_later_history_ends_a_rotated_token_that_it_has_never_heard_of` in `tests/rounds/test_ended_tokens.py`.

**Cost:** By reading, a site that is enrolled anew, and not rotated, leaves no such trace. Its token still ends, and `site rotate` lets it back in.
