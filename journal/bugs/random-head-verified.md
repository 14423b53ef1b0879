# An adapter that was trained against a random head was merged

**Found by:** a model-run test of transformers' model families.

**How it showed:** A causal model's pull was loaded as a classifier, and given its adapter by transformers' own `load_adapter`. The run was verified
and merged.

**Cause:** The push tells the class from `auto_mapping`, which only PEFT's own save writes, and the verifier passed over a parameter that the
checkpoint lacks.

**Fix:** Such a parameter must equal what loading computes under a fresh seed, as sinusoids do. One that is drawn stops the run. See
[matching-everything.md](../matching-everything.md).

**Test:** `test_a_head_that_was_drawn_at_random_stops_the_run` in `tests/verify/test_matching.py`.

**Cost:** None.
