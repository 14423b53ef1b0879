Superseded by [naming a script's own code](../naming-own-code.md).

# A watched hook was judged by one call

**Found by:** a model-run test of the verifier's fixes for locks, files, poolers and Ulysses.

**How it showed:** A hook added a trained vector that starts at zero, and counted its calls with `itertools.count` or wrote to a log. Under a warm-up it was verified and merged, 33% off.

**Cause:** A hook that cannot be tried is watched, but only its next call was judged. The warm-up's first rate is 0, so the vector was still zero then.

**Fix:** Each call is judged, until one changes something.

**Test:** `test_a_hook_that_cannot_be_tried_is_judged_at_each_call` in `tests/verify/test_hidden_changes.py`.

**Cost:** Each call of a watched hook copies and compares what the hook is given, which waits for the device. One that acts only in the script's own evaluation now ends the proof too. Compiled calls are still not judged.
