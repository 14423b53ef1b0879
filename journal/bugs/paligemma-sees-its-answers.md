# `train` let PaliGemma see the tokens that it was to predict

**Found by:** a model-run test of training at a site.

**How it showed:** The round was verified, and the site filed a held-out loss of 0.39 on random letters, where no model can get under 1.30. A Gemma with `use_bidirectional_attention` was taken too.

**Cause:** The loader refused models that attend both ways by a list of families.

**Fix:** It [measures](../probing-models.md) each model, and the list is gone. A `Learner` does the same before it takes a held-out file, unless the script loads the model itself.

**Test:** `test_a_model_that_sees_later_tokens_is_refused` in `tests/train/test_probing.py`, with the two tests after it.
