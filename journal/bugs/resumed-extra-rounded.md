# The rounding of a resumed extra was merged as training

**Found by:** a model-run test of known bugs and leads.

**How it showed:** A float32 run's checkpoint was resumed on a base in bfloat16, and its head was widened. It was verified, and the head's merged
change was 14% off the site's steps.

**Cause:** A checkpoint's proof also matches its values in 16 bits, and the new run took over that proof's casts without the new one.

**Fix:** The cast is recorded. That cannot make a widened extra right: the update would have to leave out the rounding of the checkpoint, which is a
whole tensor and no cast of the start. So that run is stopped at its first step, unless its start had been rounded so too.

**Test:** `test_a_resumed_extra_may_be_rounded_only_as_its_start_was` in `tests/verify/test_matching.py`.

**Cost:** None.
