# A revoked token worked at another model, or after a recovery

**Found by:** model-run tests of snapshots, of recovery and of suspects.

**How it showed:** A token that was revoked after a take-over pulled and pushed at the old model, once that was restored from an earlier snapshot, or recovered from an earlier copy of the ledger. A recovery also revived a rotated token whose site had been revoked after a restore.

**Cause:** Ended tokens were looked up under one model's id, though a token moves. A recovery ignored the marks that stand for all of a site's earlier tokens, and could not know how many deletions to look through.

**Fix:** A digest in any model's set has ended for all. Every request, a restore and a recovery look there, a revocation clears each enrolment that lists the token, and an ended hash cannot be enrolled again. The set also notes the model's deletions.

If no snapshot, copy or node has seen a revocation, the restored state is byte for byte that of a cluster in which none was made. So no rule can end that token and keep the others. The lock remains the guard, and `site list` now calls locked tokens `unconfirmed`, and not `valid`.

**Test:** `test_a_token_that_two_models_list_ends_at_both_and_for_good` in `tests/ops/test_takeover.py`, and `tests/recovery/test_tokens.py`.

**Cost:** A token that a program enrolled again by its hash, after a revocation, stops working at the upgrade.
