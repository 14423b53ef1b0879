# A script that cleared its hooks trained another model, and was verified

**Found by:** a model-run test of training at a site.

**How it showed:** A `Learner`'s script ran `_forward_hooks.clear()` on every module. Its model began the round at a loss of 5.18, where the version had 4.98. That push and the next round's were verified.

**Cause:** The tail acts through a forward hook, which was registered once. The verifier names hooks that are there, and nothing looked for one that was gone. The hooks for extras, casts, batch norm and the loss could go in the same way.

**Fix:** All of them are registered through `train/model/hooks.py`, which lists them on their modules. The verifier asks before each step, under DeepSpeed too, and stops the run if one is gone. Each load and each switch puts back what is missing.
A push does not ask, since hooks that are cleared after the last step have done no harm.

To put the tail into the layer's class would have left the other six kinds of hook. To put a hook back at the step would be too late for that step's gradient.

Hooks that are [off for one pass only](hooks-off-for-a-pass.md) were mended later.

**Test:** `tests/train/test_hooks.py` removes each kind of hook in turn, and checks that the model has no hook of ours that is not listed.

**Cost:** 1.3 ms of the host's time in each step, for 32 layers with all their matrices adapted, which make 2,665 modules.
