# A router among the extras never got a proof

**Found by:** a model-run test of transformers' model families.

**How it showed:** GLM-4.5 with `--extras gate` trained without a warning, and its push was refused as unseen.

**Cause:** The saved adapter holds the router's buffer too, and the proof named only parameters.

**Fix:** Buffers are sorted as parameters are, so one within an extra is an extra.

**Test:** `test_an_extra_may_have_a_buffer` in `tests/verify/test_matching.py`.

**Cost:** None.
