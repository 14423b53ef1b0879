# A repeated import called working tokens dead

**Found by:** a model-run test of the operator's tools.

**How it showed:** After a take-over, `site import` at the old model moved the tokens to `tokens.csv.dead`.

**Cause:** It looked for them only at that model.

**Fix:** A token stays in the file if any model has it.

**Test:** `test_an_import_that_is_repeated_at_the_old_model_keeps_the_tokens_that_have_moved` in `tests/ops/test_takeover.py`.
