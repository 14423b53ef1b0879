# A state that `adjust` loaded took back counted steps

**Found by:** a model-run test of the fixes at sites.

**How it showed:** With overlap, an `adjust` loaded the best state so far. The next verified upload undid 40% of a round.

**Cause:** The model was compared with the pushed one before `adjust`, and [declared as that](best-state-loaded-ahead.md) after it.

**Fix:** It is compared again after `adjust`. If it differs, the round waits for its version.

**Test:** `test_a_state_that_adjust_loads_is_not_taken_for_the_pushed_one` in `tests/train/test_unsent.py`.

**Cost:** One more hash of the adapter in each round that begins ahead.
