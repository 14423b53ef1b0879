Superseded by [learner-endings.md](../learner-endings.md), which has the fix.

# A reference that is made ahead mixes two models if biases are trained

**Found by:** a model-run test of the last fixes to the Learner.

**How it showed:** TRL's `DPOTrainer` ran with `overlap=True` on a model with `--extras bias`. Until the switch, its reference was neither the version before nor the policy's start. Those steps count as verified.

**Cause:** TRL's `ref` adapter copies the factors, which hold the site's last push. `tail._choose_biases` gives every reference the biases of the loaded version, which do not.
By reading, late work that is put in before the trainer is made gives the same mixture.

**Fix:** None yet, and none was tried. The `ref` adapter needs its own copy of the biases, taken with its factors and renewed at a switch, while `disable_adapter()` keeps the version's. That changes every reference's forward pass, and was too large to test in the time left.

**Test:** `test_a_reference_that_is_made_ahead_is_the_version_before_or_the_policys_start` in `tests/train/test_reference.py`. With biases it is an expected failure.
