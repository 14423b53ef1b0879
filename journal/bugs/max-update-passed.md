# An update could hide from `max_update`

**Found by:** a model-run test of the arithmetic and the coders.

**How it showed:** With an A of 1e-23 and a huge `lora_alpha`, an update of 1.61 passed a limit of 0.205, and was reported as
0.024.

**Cause:** The fast norm takes squares in float32. They underflowed alike in the norm and in the terms that it is checked against,
so the result looked precise.

**Fix:** `movement._unseen` bounds what underflow can hide, from the factors' own norms, which are float64 sums. If that could be
1e-5 of the squared norm, the norm is taken in float64. The coder had [the same mistake](tiny-factor-rounding.md).

**Test:** `test_components_whose_squares_underflow_hide_nothing` in `tests/arithmetic/test_movement.py`.
