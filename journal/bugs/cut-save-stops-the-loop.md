# A killed save stopped a loop that always carries

**Found by:** a model-run test of the clients.

**How it showed:** A trainer was killed between its weights and their config. Every later `pull --carry` was refused, so it never trained again.

**Cause:** A folder that could not be read was taken for a wrong argument.

**Fix:** A folder in a state that a cut save can leave is dropped with a warning, like any other work that cannot be carried. A folder that holds something else is still refused.

**Test:** `test_a_save_that_was_cut_short_does_not_stop_a_loop_that_carries` in `tests/client/test_carry.py`.

**Cost:** A copy that was cut is dropped too. It can be copied and carried again.
