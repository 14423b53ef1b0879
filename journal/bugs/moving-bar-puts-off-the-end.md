# A bar that kept moving put off the programme's end for ever

**Found by:** a model's reading of the plateau's count, and then a test on the rules.

**How it showed:** Six sites and two took turns to score, six rounds each. So the best changed between versions 1 and 2, and no later version was better. `--plateau 12` had not ended the programme at version 60.

**Cause:** A change of the best dropped the expired versions from the count.

**Fix:** The ranking keeps the count of each former best, and goes on from it when that version leads again. One count for all bests was weighed. It would end a programme on versions that were never compared with its best.

**Test:** `test_a_bar_that_keeps_moving_does_not_put_off_the_end_for_ever` in `tests/rounds/test_scores.py`.

**Cost:** Up to eight more lists in the ranking. A release that drops the field only ends later.
