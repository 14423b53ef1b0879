# A switch of versions ran under a script's autocast

**Found by:** a model's reading of how the package uses torch.

**How it showed:** On a CPU, the turned moments and a folded tail were rounded to bfloat16. On CUDA the host's `svd` would get a bfloat16 tensor, which it refuses. That was not run.

**Cause:** `turning` and `_fold_layer` multiplied without switching autocast off.

**Fix:** Both switch it off.

**Test:** `tests/train/test_outer_autocast.py`.
