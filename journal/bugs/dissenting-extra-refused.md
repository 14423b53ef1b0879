# A site that trained against the others was refused as having rounded its extra

**Found by.** A model-run test of the fixes to starts. It was a regression from [the check for casts](extra-cast-erases-rounds.md), and was never released.

**How it showed.** Three sites trained a norm in float32. In round 3 the one with the other label was told that its norm had been through bfloat16.

**Cause.** A norm begins as ones, which 16 bits hold exactly. While it is near them its rounding is minus what it has learnt, and so is the change
of a site that disagrees with the rest.

**Fix.** Before it refuses, the check reads the tensor of version 0 and judges again, without the entries that began as a 16-bit value and have moved
by less than two units in the last place. Version 0 is read only then.

**Test.** `tests/checkpoints/test_rounded_extras.py`, `test_a_site_that_trains_against_the_others_is_not_taken_to_have_rounded`.

**Cost.** A real cast of such an extra now passes until enough of its entries have moved that far. That is the open case of the check.
