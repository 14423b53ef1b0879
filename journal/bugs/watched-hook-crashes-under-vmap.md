Superseded by [naming a script's own code](../naming-own-code.md).

# A watched hook crashed the script under vmap

**Found by:** a model-run test of the verifier's try at a save, and of its watched hooks.

**How it showed:** A logging hook counted its calls with `itertools.count`. The script took each record's gradient with `torch.func.vmap`, and crashed inside the verifier.

**Cause:** [Each call of a watched hook is judged](watched-hook-is-judged-once.md), and `torch.allclose` raises under `vmap`.

**Fix:** Any error in copying or comparing ends the proof, and the script goes on. The hook's own errors still reach the script.

**Test:** `test_a_watched_hook_neither_crashes_nor_acts_unseen_under_vmap` in `tests/verify/test_harmless.py`.

**Still open:** Such a run is refused though it is right, and `test_a_watched_logger_may_be_called_under_vmap` is expected to fail. Passing over those calls would verify a hook that acts only in them.
A model-run test of the fix found the same under `torch.func.grad`, where the check for swapped weights fails. That is new, and the last but one test in that file is expected to fail.
