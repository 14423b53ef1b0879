Superseded by [naming a script's own code](../naming-own-code.md).

# A patch by a library's own function was verified

**Found by:** a model-run test of the probe's fixes.

**How it showed:** With `create_causal_mask` replaced by `create_bidirectional_mask`, an upload was verified, and the merged model was 74% off. With eager attention registered under a new name, which gets no mask, it was 82% off.

**Cause:** Only code from outside the libraries counts as an alteration, so no probe runs.

**Fix:** Each function and class of the model's files is [compared with the file](../altered-code.md#the-libraries-own-code) as it is read again. So are the masks, the table of activations, and a module's own class and `forward`.

**Test:** `test_a_patch_by_a_librarys_own_function_is_judged` and the five after it, in `tests/verify/test_hidden_changes.py`.
