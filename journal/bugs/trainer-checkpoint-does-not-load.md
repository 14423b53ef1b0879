# A Trainer's checkpoint under a Learner did not load

**Found.** The journal admitted it.

**How it showed.** `AutoPeftModel.from_pretrained("out/checkpoint-N")` failed, saying that its base has no weights.

**Cause.** An adapter's base exists only in memory, and is another in each round. A Trainer saves a checkpoint unasked in every
round.

**Fix.** In part. Checkpoints name one base in the site's folder, which is written when `rounds()` comes to its end. So the last
round's load, until the next Learner starts in that folder. Those of earlier rounds, or of a loop that was left early, still fail
to load, and never find a wrong base. Writing it with each round's first checkpoint would put 13 GB of a 7B model between the end
of training and the push. Writing it after the push would be a terabyte a day at rounds of 20 minutes, and keeping each would fill
the disks of sites that work today. `trainer.save_model()` gives a folder that loads, in any round.

**Test.** `tests/train/test_learner.py`, `test_a_trainers_checkpoint_loads_once_the_rounds_have_ended`, whose case of an earlier
round is expected to fail.

**Cost.** One checkpoint's time and room when a loop with a Trainer ends. A Learner needs that room to start as well.
