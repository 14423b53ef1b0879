# A hook on the last tokens is verified

**Found by:** a model-run test of the probe's fixes.

**How it showed:** A hook steered the last 7 positions. The upload was verified, and the merged model was 60% off.

**Cause:** The probe compares answers at the median of 16 positions, since a rounding can send one token to other experts.

**Fix:** Open. None was built or run, for lack of time. The worst position would serve for a model without experts, but the limits were measured at the median, and might then refuse right kernels.

**Test:** `test_a_hook_on_the_last_tokens_ends_the_proof`, which is expected to fail, in `tests/verify/test_altered_code.py`.
