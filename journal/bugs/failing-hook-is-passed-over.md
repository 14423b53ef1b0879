Superseded by [naming a script's own code](../naming-own-code.md).

# A hook that failed in the probe was verified

**Found by:** a model-run test of the probe's fixes.

**How it showed:** A hook that reshapes to the batch's shape and adds a vector kept its proof. So did any hook in CLIP, which takes no input of the probe's.

**Cause:** Its error does not tell such a hook from a logger, so both were passed over.

**Fix:** A hook that the probe could not judge is watched in its next real call. If it changes anything, the proof ends. If the probe had reached it, there is no proof until then.

**Test:** `test_a_hook_that_steers_does_not_pass_because_it_fails_in_the_probe` and the three after it, in `tests/verify/test_altered_code.py`.

**Cost:** With such a logger, a run of one step or under `torch.compile` has no proof. Noise for training in a part that the probe does not reach loses it too.
