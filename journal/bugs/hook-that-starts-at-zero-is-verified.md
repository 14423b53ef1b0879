# A hook that starts at zero is verified

**Found by:** a model-run test of the probe's fixes.

**How it showed:** A hook added a vector that started at zero, and was trained with the adapter. The upload was verified, and the merged model was 18% off after 10 steps.

**Cause:** The probe measures again only when the set of alterations changes.

**Fix:** Open. None was built or run, for lack of time. It could measure at each save too, but a save may be in one process alone, or among gathered weights, where the probe has never run.

**Test:** `test_a_hook_that_starts_at_zero_ends_the_proof`, which is expected to fail, in `tests/verify/test_altered_code.py`.
