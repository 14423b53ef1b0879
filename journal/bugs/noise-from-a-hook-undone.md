# Noise from an optimizer's hook was undone

**Found by:** a model-run test of the fixes at sites.

**How it showed:** A private loop added its noise in `register_step_pre_hook`. The upload had none in 11 of 16 experts, and so showed which ones its record had reached.

**Cause:** The gradients were [read in a global hook](momentum-counts-as-cover.md), which runs before an optimizer's own. Noise that a hook added after the step could be undone too.

**Fix:** They are read in the last hook before the step, and the values are put back in the first after it. Reading them after the step was not chosen, since Nesterov's step can write its momentum into them.

**Test:** `test_noise_from_an_optimizers_own_hook_stays` in `tests/train/test_unreached.py`.

**Cost:** It orders two private tables of torch's optimizer.
