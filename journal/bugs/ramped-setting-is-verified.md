Superseded by [naming a script's own code](../naming-own-code.md).

# A setting that rose slowly was verified

**Found by:** a model-run test of the probe's later tries.

**How it showed:** The loop raised each attention's `scaling` a little at each step. The upload was verified, and the merged model gave other answers.

**Cause:** A setting was tried only when it first differed, and its effect was still small then. Beside a patch of the model's file, as `torch.compile` leaves one, no edited setting started a try at all.

**Fix:** A setting that has another value is [tried again](../altered-code.md#trying-again).

**Test:** `test_a_setting_is_judged_again_once_it_has_another_value` and the test after it, in `tests/verify/test_hidden_changes.py`.
