Superseded by [one lasting record for each site](../site-identity.md). Marks by name are now read only in data from before 0.8.0.

# A returning node ended the token that had replaced a lost one

**Found by:** a model-run test of restores.

**How it showed:** A model had been restored once. A recovery lost a site's rotation, which only an absent node had seen, and the operator rotated again.
When the node returned, it revoked the new token.

**Cause:** A rotation ends the site's tokens in other histories by the site's name. Nothing asked whether the token was newer than that mark.

**Fix:** A mark by name spares a token that an admin gave after the model was last put back, if the mark's history is from before that. The model's list of forks shows it.

A first attempt asked only whether the other history knew of the rotation. That missed a second recovery, whose candidates include the chosen one.
To ask it of each candidate apart would have revived a token that a later history had revoked without knowing of it.

**Tests:** `test_a_returning_node_ends_no_token_that_was_given_after_the_recovery` and `test_a_later_history_ends_a_rotated_token_that_it_has_never_heard_of` in `tests/rounds/test_ended_tokens.py`.

## A site that is enrolled anew

It left no such trace, and lost its token too. A mark for each would not fit a full batch of enrolments.
Sites are numbered in order, so the first enrolment after the model was put back notes its number in `enrolled/MODEL`. A site that was taken over has an older token, and is not spared.

**Test:** `test_a_returning_node_spares_only_the_site_that_was_enrolled_after_the_recovery` in the same file. It runs the ledger's rules, and no processes.
