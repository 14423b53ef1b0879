# Noise from an optimizer's hook was undone

**Found by:** a model-run test of the fixes at sites.

**How it showed:** A private loop added its noise in `register_step_pre_hook`. The upload had none in 11 of 16 experts, and so showed which ones its record had reached.

**Cause:** The gradients were [read in a global hook](momentum-counts-as-cover.md), which runs before an optimizer's own. Noise that a hook added after the step could be undone too.

**Fix:** Nothing is held still if a step has a hook from outside this package, or the optimizer's class is unknown. Values and gradients are read after a closure, so what it does stays.
Noise between steps cannot be foreseen. So if a step was undone and the push is private, the round begins again, and that `Learner` holds nothing still from then on.

| Option | Outcome |
|---|---|
| Read the gradients after the step | Not built. Nesterov's step can write its momentum into them, and it misses noise on the values. |
| Run inside all other hooks | Built first. Noise on the values stays, but only the matrices that a record reached decay. |
| Leave each step with a closure alone | Not built. Lightning's steps all have one, so its momentum would count as cover again. |

**Test:** `tests/train/test_noise_stays.py`, and `test_noise_from_an_optimizers_own_hook_stays` in `tests/train/test_unreached.py`.

**Cost:** With a harmless hook or subclass, momentum counts as cover, as with any unknown optimizer. A loop that adds noise between steps may train its first round twice. One that reports no `epsilon` was [mended later](noise-between-steps.md). It reads four private tables of torch.
