Superseded by [naming a script's own code](../naming-own-code.md).

# Hooks that swap weights were verified

**Found by:** a model-run test of the verifier's try at a save, and of its watched hooks.

**How it showed:** One hook swapped a layer's rounded weight in, and another swapped it out. Both could get at a held lock, or counted their calls with `itertools.count`. The run was verified and merged. So was one with a trained vector beside a held lock, whose steps were compiled.

**Cause:** Such hooks were watched and not tried, and watching saw only what a hook is given and returns, in calls that are not compiled.

**Fix:** A hook that can get at a held lock ends the proof at the first step again, [at a cost](lock-that-no-hook-takes-loses-the-proof.md). Any other watched hook ends it if it moves a weight of its module to other memory.

**Test:** `test_hooks_that_swap_weights_do_not_pass_because_a_lock_is_held` and the test after it, in `tests/verify/test_harmless.py`.

**Still open:** Watching misses weights that are changed in place and put back, and that case of the second test is expected to fail. To see it, each call would have to copy the weights. It also misses compiled calls.
