Superseded in part by [the fix for a kept Trainer](kept-trainer-stops-averaging.md), which mends the case left open here.

# With several processes, an evaluation before the training made every push fail

**Found by:** a model-run test of training, with two real processes.

**How it showed:** After `trainer.evaluate()`, `trainer.train()` ran in each process alone, and `push` refused their different
adapters. So it did in every later round, with any new Trainer.

**Cause:** Accelerate marks a model that it prepares for evaluation, and does not wrap a marked model to average gradients. A Learner
keeps its model, and so the mark. The test of `baseline-evaluation-trains-in-bf16.md` has one process, and missed it.

**Fix:** With several processes, a pass without gradients takes the mark off. That needs no callback.

**Test:** `test_a_learner_in_two_processes_holds_each_version_in_both` in `tests/train/test_sites.py` now evaluates first from round 2.

**Cost:** It relies on a private name of accelerate's, which that test watches. A Trainer that has trained, casts the model for
`bf16_full_eval` and trains again still averages nothing, since torch's wrapper does not outlast a cast. `push` refuses that, and a
new Trainer in each round works. 0.5.0 refuses it too. The wrapper is the Trainer's, which no callback can reach.
`test_a_kept_trainer_in_two_processes_trains_on_after_it_has_cast_the_model` is the expected failure.
