# Under QLoRA with TRL, extras learnt nothing

**Found.** By a model-run test of the training connectors.

**How it showed.** With a 4-bit base and `SFTTrainer`, none of a norm's 64 weights moved in two accepted rounds.

**Cause.** TRL casts whatever trains to bfloat16 as it is built, after the Learner has widened it.

**Fix.** The cast is undone before the first pass, as in [full-eval-degrades-learner.md](full-eval-degrades-learner.md), and all
64 move. With several processes a dtype cannot change once the model is wrapped, so `round.callback()` undoes the cast as the
Trainer is built, and without it the first pass is refused. Extras that were changed in 16 bits by a route that no hook sees are
refused at the push.

**Test.** `tests/train/test_precision.py`, `test_a_trainers_casts_take_nothing_from_the_training` and
`test_extras_that_were_trained_in_16_bits_all_the_same_are_refused`.

**Cost.** Under TRL's QLoRA the adapter and its optimizer state take twice the memory that they did.
