# Without a proof, an extra's rounding was merged as training

**Found by:** a model-run test of known bugs and leads.

**How it showed:** Under `allow_unverified`, a float32 classifier was loaded in bfloat16 and widened. Its head's merged change was 25% off. 0.6.0 had
refused it.

**Cause:** 0.7.0 dropped every test of the files along with the guesses.

**Fix:** The first rule of [rounded-extras.md](../rounded-extras.md) is back for a push without proof whose extra is saved in float32: the change
holds the start's rounding once, at five deviations from chance. The second rule, which guessed from the factors' direction, stays out.
`--assume-start` lifts the refusal.

That rule alone missed the case that showed it, a head of only 128 entries whose steps were four times its rounding. But a head's few rows move against each
other, and their rounding does not. So the rule is also tried with the rows' directions scaled to one size. Of 3,200 random right heads none was refused,
and of 1,600 rounded ones all were.

**Test:** `test_the_rounding_of_an_extra_without_proof_does_not_count_as_training` in `tests/client/test_proof.py`.

**Cost:** One more pass over the extras of such a push. It is still blind to a tensor that began on the 16-bit grid, as that entry shows it must be.
