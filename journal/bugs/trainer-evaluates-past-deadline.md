# A Trainer that evaluates missed every deadline

**Found.** By a model-run test of the training connectors.

**How it showed.** With `eval_strategy="epoch"` and an evaluation of a quarter of a round, the site missed 3 rounds of 3.

**Cause.** A Trainer that is told to stop ends its epoch with an evaluation. A push was timed from its own call, so no estimate
ever held that time.

**Fix.** Once time is up the callback calls the evaluation off, except with `load_best_model_at_end`, which would otherwise drop
the training since the last one. A push is timed from the moment that `time_is_up` said so, which lets later rounds make room for
whatever a trainer still does.

**Test.** `tests/train/test_deadline.py`, `test_a_trainer_whose_time_is_up_does_not_evaluate_and_the_push_is_timed_from_then`.

**Cost.** A round that the deadline stops has no last evaluation.
