# The manual's recipe for extras uploaded a cast as training

**Found by.** A model-run test of the training connectors.

**How it showed.** A float32 model was loaded in bfloat16, and its extra widened with `.float()`, as the manual advised. After six rounds
the extra held 16% of what had been trained.

**Cause.** The extra was rounded as it was loaded and saved in float32. The push subtracted the unrounded start, so each round's change
included the rounding, which undid the small updates before it.

**Fix.** The recipe now loads the base in the dtype that was pulled. A push refuses an extra whose change holds the start's rounding to
bfloat16 or float16: between a half and one and a half times, and five deviations from chance. Taking the rounding out instead was rejected.
Where a tensor began on the 16-bit grid, as a norm of ones does, its rounding is just minus what it has learnt, so a site that trains
against the others would have its real change altered in silence.

That still accepted the very case that showed the bug. Its norm began as ones, so the site began each round at ones again and learnt nearly the
same step. Such extras are now compared with the factors beside them, and are refused if they go backward by just their rounding while the factors
go onward. [An extra that went through 16 bits](../rounded-extras.md) has the figures, and why the cause cannot be removed.

**Test.** `tests/checkpoints/test_rounded_extras.py`, and `test_a_norm_of_ones_that_is_loaded_in_16_bits_does_not_undo_the_round_before` in
`tests/client/test_wrong_starts.py`.

**Cost.** A program that follows the old recipe on a float32 model is now refused, and must load in float32 or be given a model with
`site_dtype`. A push with float32 extras reads their originals and up to 8 heads.

**Still open.** The rounding goes unseen when training moves the n entries more than about sqrt(n) / 5 times as far, and in a tensor that began
on the 16-bit grid when the site's factors do not go onward. `test_a_rounding_is_refused_where_the_factors_do_not_go_onward` is the expected failure.
