# A held-out loss had a router's penalty in it

**Found by:** a model-run test of training at a site.

**How it showed:** With `output_router_logits` in a mixture's config, `evaluate` filed 5.5639 where a token's mean loss was 5.5221. The figure changed with the batch size.

**Cause:** Scoring used the training's objective, whose penalty also counted the padding.

**Fix:** Scores have only the tokens' loss. Training keeps the penalty, and gives the model a mask for it.

**Test:** `test_a_router_loss_that_the_config_asks_for_is_trained_and_not_scored` in `tests/train/test_next_token_loss.py`.
