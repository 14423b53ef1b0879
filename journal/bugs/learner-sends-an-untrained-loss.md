# A Learner sent another loss than its trainer's

**Found by:** a model-run test of training at a site.

**How it showed:** TRL's `DPOTrainer` had a loss of 0.693, and the round's report had 5.53. KTO and GRPO were alike.

**Cause:** The meter took any `loss` in the model's output. These trainers use only the logits.

**Fix:** A loss counts once a gradient reaches it. Under such a trainer the `Learner` sends none, and the script may give its own to `push`.
A Trainer's own `train_loss` was not taken in its place, since it is divided by all steps after a resume, and a round may have several Trainers.

**Test:** `test_the_loss_that_is_sent_is_the_mean_of_those_that_were_trained_on` in `tests/train/test_hooks.py`.
