Superseded by [naming a script's own code](../naming-own-code.md).

# A script's own LoRA layer was verified

**Found by:** a model-run test of the clients.

**How it showed:** A layer with a ReLU between its factors, registered with PEFT or patched into it, kept the proof. The merged answers were 58% off.

**Cause:** The probe took that layer for a replaced `Linear`, so its pass without the change failed, and a failed pass counted as no difference. Patches of PEFT and replaced parts of a layer were not looked for.

**Fix:** Both are looked for. Without the changes, each adapted layer adds the plain product of its factors, as a merge does. If the model runs only with the changes, it has no proof.

**Test:** `test_an_adapter_must_add_the_product_of_its_factors_even_if_that_is_zero_yet` and `test_a_patch_does_not_pass_because_the_model_fails_without_it` in `tests/verify/test_altered_code.py`.
