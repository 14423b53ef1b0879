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

**Test.** `tests/checkpoints/test_rounded_extras.py`.

**Cost.** A program that follows the old recipe on a float32 model is now refused, and must load in float32 or be given a model with
`site_dtype`. The rounding goes unseen when training moves the n entries more than about sqrt(n) / 5 times as far, or when it cancels
against training that goes on in the direction of earlier rounds.

**Still open.** The very case that showed the bug is of that last kind, and is still accepted if the old recipe is followed. Its norm began
as ones, so the site began each round at ones again and learnt nearly the same step. The change then holds only 0.07 to 0.14 of the
rounding, and a site that loaded rightly and trained little would send the same bytes. Nothing else in PEFT's folder has been through the
base's dtype. Pulling the extra already rounded, or with a mark that outlasts training, would break the promise on starts. Comparing with
the site's last change would refuse sites that lower their rate. `test_a_rounding_that_training_goes_on_to_make_up_for_is_refused` is the
expected failure.
