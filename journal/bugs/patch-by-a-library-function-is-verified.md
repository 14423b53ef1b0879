# A patch by a library's own function is verified

**Found by:** a model-run test of the probe's fixes.

**How it showed:** With `create_causal_mask` replaced by `create_bidirectional_mask`, an upload was verified, and the merged model was 74% off. With eager attention registered under a new name, which gets no mask, it was 82% off.

**Cause:** Only code from outside the libraries counts as an alteration, so no probe runs.

**Fix:** Open. None was built or run, for lack of time. Each name could be compared with the file as it is read again. That would touch every plain run, so it needs the sweep of architectures first.

**Test:** `test_a_patch_by_a_librarys_own_function_ends_the_proof`, which is expected to fail, in `tests/verify/test_altered_code.py`.
