Superseded by [learner-endings.md](../learner-endings.md), which has the fix.

# A loop that goes by `seconds_left` is late under overlap if it scores slowly

**Found by:** a model-run test of the last fixes to the Learner.

**How it showed:** A loop `while round.seconds_left > 0` ran with `overlap=True`, and scoring took 5 s of a 15 s round. The site counted in one round of seven, and four rounds of its work were dropped.

**Cause:** `seconds_left` switches no version in, so `push` switches and scores after the stop time. It times the upload only from then on, so the reserve never learns of it. The next round begins ahead again.

**Fix:** None yet, and none was tried. A switch needs every process, and `seconds_left` may be read by one alone or inside a step.
Timing the push from its call would add the whole wait for the version to the reserve. The time for the switch and the scoring needs an estimate of its own. `time_is_up()` and the callback switch between steps.

**Test:** `test_that_loop_does_not_leave_the_scoring_until_its_time_is_up` in `tests/train/test_ahead.py`, an expected failure. It shows the scoring inside the push, and does not wait for a deadline.
