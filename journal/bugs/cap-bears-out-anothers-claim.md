# A cap for one site let another's wrong claim through

**Found by:** a model-run test of identity.

**How it showed:** Two sites claimed about 2,000,000 examples beside three of 100. The admin capped the true one, and the round was published at once, with 49% of the weight on the other.

**Cause:** The rule for [several large claims](two-wrong-claims.md) passed over a single one, taking it for the largest, which another rule judges. A capped claim can be larger.

**Fix:** It holds the round for one claim too.

**Test:** `test_claims_that_dominate_together_hold_up_one_round` in `tests/rounds/test_obstacles.py`, which had expected the fault.
