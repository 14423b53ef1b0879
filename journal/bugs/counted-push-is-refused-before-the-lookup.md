# Two refusals left without a look at the receipts

**Found by:** a model-run test of identity.

**How it showed:** A counted push was refused as `wrong_start` from a folder into which nothing had been pulled. A counted form was refused as `forbidden` at a model that the site had left, once the site had a new token.

**Cause:** The first refusal came before the part of `push` that looks for a receipt. The second went by the token's note of its move, which a new token lacks.

**Fix:** `push` finds its start inside that part. The door goes by the models in the site's record.

**Test:** The last two tests of `tests/train/test_routes.py`.

**Cost:** A push from a misspelt folder now needs the cluster before it is refused.
