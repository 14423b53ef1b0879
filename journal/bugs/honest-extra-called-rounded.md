# An honest float32 extra was refused as rounded

**Found by:** A model-run test of the clients.

**How it showed:** A bfloat16 checkpoint was served in float32. After a round of two steps of Adam, 3 of 36 honest pushes were
refused as having been through bfloat16.

**Cause:** The check took an entry's rounding to be unrelated to what it had learnt, once it had moved by two units. A few steps
of Adam move all entries equally far from a 16-bit value, so the rounding follows the sign of the step, and so does the next
round's change.

**Fix:** Before a refusal, what was learnt and its sign are taken out of both vectors, for each size of unit. The push passes only
if the change lacks the rest of the rounding by five deviations. Simply judging the rest would let a real rounding pass whenever
little is left of it. None of those 36 pushes is refused now.

**Test:** `test_after_a_few_steps_of_adam_only_a_real_rounding_is_refused` in `tests/checkpoints/test_rounded_extras.py`.
