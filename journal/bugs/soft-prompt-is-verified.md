# A soft prompt was verified

**Found by:** a lead from a model-run test of the probe's fixes.

**How it showed:** A hook put two more positions before the embeddings, and the run was verified.

**Cause:** Answers of different shapes counted as equal.

**Fix:** The run has no proof if the body's answer has more positions than the published model's.

**Test:** `test_a_soft_prompt_ends_the_proof` in `tests/verify/test_hidden_changes.py`.
