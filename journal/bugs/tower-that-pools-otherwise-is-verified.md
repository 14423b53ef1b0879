Superseded by [naming a script's own code](../naming-own-code.md).

# A tower that pools otherwise was verified

**Found by:** a model-run test of the verifier's fixes for locks, files, poolers and Ulysses.

**How it showed:** A script patched CLIP's image tower to pool by the mean of the patches. It was verified and merged, and the export's image embeddings were 117% from the site's.

**Cause:** Only a model's first output was compared, and CLIP uses `pooler_output`.

**Fix:** Modules that give a `pooler_output` are asked again for that, with and without the script's changes. An altered model that pools takes two more passes at each try.

**Test:** `test_a_model_that_pools_otherwise_ends_the_proof` in `tests/verify/test_hidden_changes.py`.
