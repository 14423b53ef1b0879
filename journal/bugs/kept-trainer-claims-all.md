# A Trainer that is kept over rounds takes one step and claims every example

**Found by:** a model-run test of the clients and of training.

**How it showed:** Round 2 took 1 of 40 steps and claimed 320 of 320 examples.

**Cause:** Round 1's callback is still there. Its deadline has passed, so it stops the training, and notes the share on its own
round.

**Fix:** A callback serves the Learner's round that is under way, and none once the rounds have ended. Making an old callback do
nothing was the other option, but a Trainer that was given one in round 1 alone would then miss every later deadline. A Trainer with
a callback from each round asks the time once in a step, since each asking counts as a step in the estimate of their length.

**Test:** `test_a_trainer_that_is_kept_over_rounds_claims_only_what_it_trained` in `tests/train/test_callback.py`. It replaces one on
made-up rounds, and has a real Trainer and Learner. In the first case, round 2 now takes 40 of 40 steps.

**Cost:** None.
