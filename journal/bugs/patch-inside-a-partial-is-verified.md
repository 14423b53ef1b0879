# A patch inside a partial was verified

**Found by:** a model-run test of the probe's fixes.

**How it showed:** With `mlp.forward = partial(checkpoint, own_function, ...)`, an upload was verified, and the merged model was 32% off.

**Cause:** `foreign` looked at a partial's function, and not at its arguments.

**Fix:** Functions among its positional arguments count too. Keywords are still not searched, since options such as checkpointing's `context_fn` are given that way.

**Test:** the cases `forward_in_a_partial` of `test_altered_code_ends_the_proof_only_if_it_changes_the_answers`, in `tests/verify/test_altered_code.py`.
