# A longer context ended a right run's proof

**Found by:** a model-run test of careless starts.

**How it showed:** A run with another `max_position_embeddings` was unverified.

**Cause:** The setting was compared for all models, since some kinds of RoPE read it.

**Fix:** It is free under the default, linear and Llama 3 kinds. In transformers' models with RoPE, all its other uses size a tensor, which is compared, or set a limit.

**Test:** `test_a_longer_context_that_changes_no_answer_keeps_the_proof` in `tests/verify/test_matching.py`.

**Cost:** None.
