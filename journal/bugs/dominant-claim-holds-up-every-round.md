# A dominant claim held up every round that was discarded

**Found by.** A model-run test of the admin's tools.

**How it showed.** A claim of a billion examples held up rounds 1, 2 and 3.

**Cause.** Claims are judged by the last round that counted, and a discarded one counts nothing. The same held later in
a model's life, if that last round was much larger.

**Fix.** A discarded round that had a dominant claim leaves the others' claims as the precedent, as an exclusion would
have. Any other discard leaves the precedent alone, so a round that is dropped after two uploads sets no small measure.

**Test.** `tests/rounds/test_obstacles.py`: `test_a_dominant_claim_whose_round_is_discarded_holds_up_no_other`.

**Cost.** None.
