# A restore took a live model's sites

**Found by:** a model-run test of the operator's tools.

**How it showed:** A take-over was given up, and the old model was put back. A later restore of the new model silently drew the sites' pushes to itself. It also revived a token that had been revoked at the old one.

**Cause:** Both models listed the token, and the one with more moves won. The second fault is [that of one model's set](token-ended-for-one-model.md).

**Fix:** A restored site whose token a live model has comes back as moved to that model. The restore says so, and gives the take-over's command.

**Test:** `test_a_restore_takes_no_token_from_a_live_model_and_revives_none_that_ended_there` in `tests/ops/test_takeover.py`.

**Cost:** Of two snapshots from either side of a take-over, the one that is restored first keeps the tokens.
