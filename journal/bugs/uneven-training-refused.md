# Uneven training at rank 1 or 2 was refused

**Found by:** a model-run test of the sites' changes. No release had it.

**How it showed:** At rank 2, round 2's push was refused as not started from version 1. Plain SGD at 0.05 for 80 steps was enough, and so was AdamW at 2e-3
in the top layer and half of that in each layer below. The loss had fallen. A Learner could not push it at all.

**Cause:** A rule against [one fresh matrix](one-fresh-matrix.md) took a matrix that had turned three times as far as the median for one that was drawn anew.
It had been measured only with Adam at one rate, which moves every matrix about as far. SGD and layer-wise rates do not.

**Fix:** The rule is removed. What it caught takes missing keys, which PEFT warns of, a rank of 1 or 2, hard training and luck. What it refused takes only the rank and a common optimizer.
Leaving it out for a Learner alone would still have refused the same training under plain PEFT.

**Test:** `test_few_rows_may_be_trained_much_further_in_some_matrices_than_in_the_rest` in `tests/arithmetic/test_signs.py`.

**Cost:** 3 of 120 adapters with one fresh matrix at those ranks pass again.
