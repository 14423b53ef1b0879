# The probes trusted a sum of parallel components

**Found by:** a model-run test of the known suspects. [The last fix](probes-miss.md) had called its check "a pair of estimates and not a proof".

**How it showed:** One site sent rank 64, with all components parallel and of like size. A published matrix was 1.05e-6 off, and `audit` failed.

**Cause:** Like terms round alike in float32, so the error grows with their number though nothing cancels. It has rank one, and eight probes miss enough of such an error once in about 4,000 matrices.

**Fix:** [No update is multiplied in float32](../precision.md#float64-after-all). The same case now gives 4.2e-8, which is the residual's rounding.

**Test:** `test_parallel_components_are_exact_whatever_the_probes` in `tests/arithmetic/test_tiles.py`, which gave 1.05e-6 before. The other tests of tiles now allow 1.01e-7, where they allowed up to 5e-7.
A simulated fault that doubted one sum in ten now wastes that sum by a failed attempt, which also has it made again.

**Cost:** About a fifth more CPU on the nodes for 2,000 lossless uploads, and up to an eighth more memory for some narrow matrices. The design's entry has the runs.
