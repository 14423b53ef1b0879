Superseded by [naming a script's own code](../naming-own-code.md).

# A hook that starts at zero was verified

**Found by:** a model-run test of the probe's fixes.

**How it showed:** A hook added a vector that started at zero, and was trained with the adapter. The upload was verified, and the merged model was 18% off after 10 steps.

**Cause:** The probe measures again only when the set of alterations changes.

**Fix:** Code that uses trainable tensors of its own is [tried again](../altered-code.md#trying-again) as the count of steps doubles, and at each save.

**Test:** `test_a_hook_that_gains_its_effect_in_training_ends_the_proof` and `test_a_hook_is_tried_on_the_state_that_is_saved`, in `tests/verify/test_hidden_changes.py`.
