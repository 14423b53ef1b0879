Superseded by [naming a script's own code](../naming-own-code.md).

# A hook that acts after training loses the proof

**Found by:** a model-run test of the verifier's try at a save, and of its watched hooks.

**How it showed:** A hook counted its calls with `itertools.count`, and changed nothing in any step. After the last step it sharpened the logits for a few samples. The run was refused.

**Cause:** [Each call of a watched hook is judged](watched-hook-is-judged-once.md), whether or not a step follows.

**Still open:** No fix was built, since such a call may be the only sign of an effect that the hook gained in training. Saving before the samples keeps the proof. `test_a_watched_hook_may_act_once_training_is_over` in `tests/verify/test_harmless.py` is expected to fail.
