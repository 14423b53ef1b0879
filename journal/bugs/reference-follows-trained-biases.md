# A Learner's reference moved with the trained biases

**Found by:** a model-run test of the clients.

**How it showed:** On a model with `--extras bias`, the model under `disable_adapter()` was not the version, and `DPOTrainer`'s reference margin drifted from step to step. The upload was accepted as verified.

**Cause:** PEFT keeps an original of each module that is trained whole, but trains biases in place. Only the originals and the adapter's lead were shown while the adapter was off.

**Fix:** While the site's adapter does not act, each such parameter is hidden behind its value in the version. That holds under a second adapter too, which TRL adds from round 2 on. PEFT refused that adapter on a model with biases, since the two would share them, and now takes it.

Swapping the values in place was rejected: the reference's forward pass comes between the policy's forward and backward passes.

**Test:** `test_a_reference_has_the_biases_of_the_version` in `tests/train/test_reference.py`.

**Cost:** A second copy of the biases on the device while the reference runs.
