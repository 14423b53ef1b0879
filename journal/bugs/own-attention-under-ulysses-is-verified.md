Superseded by [naming a script's own code](../naming-own-code.md).

# A wrong attention under Ulysses was verified

**Found by:** a model-run test of the verifier's fixes for locks, files, poolers and Ulysses.

**How it showed:** A script registered an attention that attends both ways, and trained under DeepSpeed's Ulysses. It was verified and merged, and the export's logits were 63% from the site's.

**Cause:** To let [Ulysses keep the proof](ulysses-loses-the-proof.md), both passes used the eager attention, so the function inside the wrapper never ran.

**Fix:** That change is undone. Right runs under Ulysses are unverified again.

**Test:** `test_a_wrong_attention_does_not_pass_inside_deepspeeds_ulysses` in `tests/verify/test_hidden_changes.py`.
