# A Trainer that is kept over rounds takes one step and claims every example

**Found by:** a model-run test of the clients and of training.

**How it showed:** Round 2 took 1 of 40 steps and claimed 320 of 320 examples.

**Cause:** Round 1's callback is still there. Its deadline has passed, so it stops the training, and notes the share on its own
round.

**Fix:** Open, and not yet tried. Let a callback follow its Learner's current round.

**Test:** `test_a_trainer_that_is_kept_over_rounds_claims_only_what_it_trained` in `tests/train/test_callback.py`, expected to
fail.
