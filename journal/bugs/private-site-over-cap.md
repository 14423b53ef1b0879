# A private site over its cap burnt its budget

**Found by.** A model-run test that followed other tests' leads.

**How it showed.** Each start charged a round and was refused for claiming too much. Two starts used up a budget of two
rounds. No option lowered the claim, and a noisy count is over a cap at the true count half of the time.

**Cause.** A site could learn its cap only by pushing. The refusal of a dominant claim had the same effect.

**Fix.** Before the steps and again before the charge, the site asks about its claim. The cluster lowers it to the cap,
and judges it by the function that judges uploads. Lowering a dominant claim too was rejected: it would hand a mistaken
site half of the weight unasked. A refusal for the update's size depends on the noisy update, cannot be asked about for
free, and is still charged.

**Test.** `tests/train/test_spending.py`: `test_a_site_over_its_cap_claims_the_cap` and
`test_a_dominant_claim_is_refused_before_it_is_charged`.

**Cost.** Two requests a round.
