# `audit` failed a round whose mean update was lost in float64's noise

**Found by.** A model-run test of the arithmetic.

**How it showed.** A site of 10^12 examples sent no change, and one of 1 example a rounded update. The audit said that
the stated rounding error did not follow.

**Cause.** It divided by its own norm of the update, which there is mostly the noise of subtracting the head.

**Fix.** It takes the manifest's norm as far as that lies within the noise of its own. Taking it outright would have let
a wrong norm vouch for a wrong error.

**Test.** `tests/ops/test_audit_verdicts.py`: `test_a_mean_update_far_below_the_head_is_no_mismatch`.

**Cost.** Nothing.
