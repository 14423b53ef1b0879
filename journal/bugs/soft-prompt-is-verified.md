Superseded by [naming a script's own code](../naming-own-code.md).

# A soft prompt was verified

**Found by:** a lead from a model-run test of the probe's fixes.

**How it showed:** A hook put two more positions before the embeddings, and the run was verified.

**Cause:** Answers of different shapes counted as equal.

**Fix:** A longer answer is compared at its nearer end. Refusing every longer answer [refused padding too](padding-in-a-hook-loses-the-proof.md).

**Test:** `test_a_soft_prompt_ends_the_proof` in `tests/verify/test_hidden_changes.py`.
