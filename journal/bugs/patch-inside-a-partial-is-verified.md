# A patch inside a partial is verified

**Found by:** a model-run test of the probe's fixes.

**How it showed:** With `mlp.forward = partial(checkpoint, own_function, ...)`, an upload was verified, and the merged model was 32% off.

**Cause:** `foreign` looks at a partial's function, and not at its arguments.

**Fix:** Open. None was built or run, for lack of time. Searching the arguments would also lift a library's wrapper that is given a script's callback, so it needs a check with the sharders.

**Test:** `test_a_patch_inside_a_partial_ends_the_proof`, which is expected to fail, in `tests/verify/test_altered_code.py`.
