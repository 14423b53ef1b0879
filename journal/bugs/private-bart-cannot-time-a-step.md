# A private BART classifier could not train under a deadline

**Found by:** a model-run test of training at a site.

**How it showed:** `train --epsilon` ended with `Each example must contain at least one <eos> token`.

**Cause:** A step is timed on made-up records of token 0 alone, and this head reads the end token.

**Fix:** Those records end with the config's end token.

**Test:** `test_a_private_step_is_timed_on_a_head_that_reads_the_end_token` in `tests/train/test_classifiers.py`.
