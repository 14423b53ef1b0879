Superseded by [naming a script's own code](../naming-own-code.md).

# A patch inside a partial was verified

**Found by:** a model-run test of the probe's fixes.

**How it showed:** With `mlp.forward = partial(checkpoint, own_function, ...)`, an upload was verified, and the merged model was 32% off.

**Cause:** `foreign` looked at a partial's function, and not at its arguments.

**Fix:** Functions among its arguments and keywords count too. An option such as checkpointing's `context_fn` then starts a probe, which it passes.

**Test:** the cases `forward_in_a_partial` of `test_altered_code_ends_the_proof_only_if_it_changes_the_answers`, in `tests/verify/test_altered_code.py`, and `test_a_function_among_a_partials_keywords_is_found` in `tests/verify/test_hidden_changes.py`.
