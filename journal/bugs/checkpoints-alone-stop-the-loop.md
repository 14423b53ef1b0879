# A killed Trainer stopped a loop that always carries

**Found by:** a model-run test of the fixes at sites.

**How it showed:** A Trainer was killed after a checkpoint and before its first `save_model()`. Each `pull --carry` of its folder was refused.

**Cause:** [The states that a crash leaves](cut-save-stops-the-loop.md) were only those of PEFT's own save.

**Fix:** A folder with nothing but a Trainer's checkpoints and logs also counts as cut short. No checkpoint is chosen for the user, who can still name one.

**Test:** `test_a_trainer_that_left_only_checkpoints_does_not_stop_a_loop_that_carries` in `tests/client/test_carry.py`.

**Cost:** Someone who meant a checkpoint gets a warning in place of a refusal. A folder with other files and no adapter is still refused.
