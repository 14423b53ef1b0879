# A weight beyond float32 was pulled as Inf

**Found by:** a model-run test that followed up other tests' leads.

**How it showed:** Weights of 1e30 and an update of 1e39 gave a pull that succeeded and held Inf.

**Cause:** A dense base marks an overflow with Inf, and the pull looked for that mark only in float16.

**Fix:** It looks in every dtype, and refuses by name.

**Test:** `test_weights_beyond_the_range_are_refused_and_not_given_as_infinite` in `tests/arithmetic/test_starts.py`.

**Cost:** One more pass over each matrix that has no grid, as in version 0.
