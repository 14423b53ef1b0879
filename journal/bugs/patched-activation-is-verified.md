Superseded by [naming a script's own code](../naming-own-code.md).

# A patched activation was verified

**Found by:** a model-run test of the probe's fixes.

**How it showed:** A script replaced `SiLUActivation.forward`. Its upload was verified, and the merged model's answers were 32% from the trained ones.

**Cause:** Patches of classes were sought only in the files of models and of LoRA's layers.

**Fix:** `transformers.activations` is searched too, and so is `transformers.pytorch_utils`, which has GPT-2's `Conv1D`.

**Test:** the cases `forward_of_the_activation` of `test_altered_code_ends_the_proof_only_if_it_changes_the_answers`, in `tests/verify/test_altered_code.py`, and `test_a_patch_of_conv1d_is_judged` in `tests/verify/test_hidden_changes.py`.
