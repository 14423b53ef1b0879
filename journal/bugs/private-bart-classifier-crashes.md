# A private BART classifier crashes under a deadline

**Found by:** a model-run test of training.

**How it showed:** `train --epsilon` ended with `Each example must contain at least one <eos> token`. Without `--round-every` it trained.

**Cause:** `step_s` times made-up records of token 0 alone, and this head reads the end token. By reading, those of T5, mT5 and mBART do too.

**Fix:** The made-up records end with the config's end token.

**Test:** `test_a_private_bart_classifier_is_trained_under_a_deadline` in `tests/train/test_open_classifiers.py`.
