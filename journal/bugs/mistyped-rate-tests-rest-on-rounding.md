# Two tests of a mistyped learning rate rested on the processor's rounding

**Found by:** a model-run check of the unsteady tests, in a fresh clone.

**How it showed:** Both tests expect a learning rate of 20 to give an update that is finite but too large. On one AMD EPYC it gave NaN in
every run, though the same commit had passed elsewhere.

**Cause:** The tests, and not `train`, which reported the NaN rightly. After two such steps the attention scores reach 2e11, where one unit
of float32 is 16,384. Torch's anomaly mode names the backward pass of its fused attention. That pass computes the scores again and takes
the exponential of their difference from the saved ones, so we infer that one unit's difference between two matrix kernels overflows.

**Fix:** Both take one step. Adam's first step moves no value by more than the rate, so it is finite on any machine. A smaller rate also passed,
but would only have moved the edge. The second test now also asserts that the refusal took place.

**Test:** `test_a_mistyped_setting_is_reported_and_waited_out` and `test_a_mend_that_comes_before_the_refusal_is_not_waited_for` in
`tests/train/test_unattended.py`.
