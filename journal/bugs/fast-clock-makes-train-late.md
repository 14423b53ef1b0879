# A node's fast clock made `train` miss rounds

**Found by:** a model-run test of links and clocks.

**How it showed:** The node that `train` asked was an hour ahead. The site counted in 3 of 6 rounds.

**Cause:** The node's answer made up only for a slow clock. So each round looked overdue, and the site trained a whole period from the end
of its pull.

**Fix:** The answer's `now` is the round's opening plus the age by which that node would close it.

**Test:** `test_a_site_is_told_the_time_that_its_round_has_left` in `tests/simulation/test_clocks.py`.
