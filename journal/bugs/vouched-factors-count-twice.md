# Factors from memory counted in every round, if they were vouched for

**Found by:** the sweep of pairs of routes.

**How it showed:** `push_factors` with `assume_start` was accepted again with the factors of an earlier round.

**Cause:** A stamp with that option lifted the guard, for a site that sends no change on purpose. But every push from memory has a stamp.

**Fix:** It is lifted only for an adapter that changed nothing. Any other repeat is refused, as it is without that option.

**Test:** `test_fresh_factors_from_memory_count_once` in `tests/client/test_wrong_starts.py`.
