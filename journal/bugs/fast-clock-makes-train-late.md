# A node's fast clock made `train` miss rounds

**Found by:** a model-run test of links and clocks.

**How it showed:** The node that `train` asked was an hour ahead. The site counted in 3 of 6 rounds.

**Cause:** The node's answer made up only for a slow clock. So each round looked overdue, and the site trained a whole period from the end
of its pull.

**Fix:** The answer's `now` is the round's opening plus the age by which that node would close it.

**Test:** `test_a_site_is_told_the_time_that_its_round_has_left` in `tests/simulation/test_clocks.py`.

**The case that showed it has a race in its set-up.** We first blamed a later fix. But if `train` is ready just before the first deadline, it takes one step and claims 8 examples.
The other site's first claim, of 10,000, is then rightly refused as `dominant_site`. With that deadline put 2 s after `train` was ready, the set-up failed alike on 0.7.0 and on the mended code.
A cap of 10,000 for the other site removes the race. With it, and the clock an hour ahead, the site counted in 6 of 6 rounds. So it did in one unchanged run with the wrong clock, and one without.
