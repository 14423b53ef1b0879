# A Learner sent another loss than its trainer's

**Found by:** a model-run test of training at a site.

**How it showed:** TRL's `DPOTrainer` had a loss of 0.693, and the round's report had 5.53. KTO and GRPO were alike.

**Cause:** The meter took any `loss` in the model's output. These trainers use only the logits.

**Fix:** A loss counts once a gradient reaches it. That alone left `SFTTrainer` with no loss, since it too computes its own, which the control of the first test showed.
So where no loss is reached, the callback hands on each Trainer's `train_loss`, weighted by its steps.

**Cost:** TRL's trainers send no loss without the callback, or after they have resumed a checkpoint.

**Test:** `test_the_loss_that_is_sent_is_the_mean_of_those_that_were_trained_on` in `tests/train/test_hooks.py`, and `test_a_trainer_with_a_loss_of_its_own_has_that_one_sent` in `tests/train/test_callback.py`.
