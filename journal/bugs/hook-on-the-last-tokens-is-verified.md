Superseded by [naming a script's own code](../naming-own-code.md).

# A hook on the last tokens was verified

**Found by:** a model-run test of the probe's fixes.

**How it showed:** A hook steered the last 7 positions. The upload was verified, and the merged model was 60% off.

**Cause:** The probe compares answers at the median of 16 positions, since a rounding can send one token to other experts.

**Fix:** [Each position is compared too](../altered-code.md#single-positions), with the same experts chosen in both passes.

**Test:** `test_a_hook_on_the_last_token_ends_the_proof` and the four after it, in `tests/verify/test_hidden_changes.py`.
