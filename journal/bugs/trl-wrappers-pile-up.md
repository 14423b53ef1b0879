# TRL's wrappers piled up until the stack overflowed

**Found.** By a model-run test of the training connectors.

**How it showed.** With a new `SFTTrainer` in each round, the stack grew by one call a round, and RecursionError came after about
940.

**Cause.** Each trainer wraps the body's `forward`. The Learner took off only accelerate's wrapper, which is on the PeftModel.

**Fix.** At each load the body goes back to the first wrapper that had the same code. One stays, since a trainer that was made
once relies on it.

**Test.** `tests/train/test_learner.py`, `test_a_wrapper_that_each_rounds_trainer_puts_on_the_body_does_not_pile_up`.

**Cost.** None.
