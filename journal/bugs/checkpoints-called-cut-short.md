# Whole checkpoints were called a save that was cut short

**Found by:** a model-run test of the fixes at sites.

**How it showed:** `pull --carry` on a Trainer's output folder said that its save was cut short. The folder had whole checkpoints, which could have been carried.

**Cause:** A Trainer that never saves its last state leaves the same folder as [a killed one](cut-save-stops-the-loop.md), and both got one message.

**Fix:** The warning lists the whole checkpoints, newest first. The pull still goes on, so that a loop does.

**Test:** `test_a_trainer_that_left_only_checkpoints_does_not_stop_a_loop_that_carries` in `tests/client/test_carry.py`.
