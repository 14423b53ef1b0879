# Carried work gave a user's loop too much weight, or too little

**Found by:** a model-run test of the sites' clients over many rounds.

**How it showed:** A site of 100 records counted as 160 after two rounds that stopped early. A whole late round counted as 1 in a loop that
went by `seconds_left`.

**Cause:** Claims were added up to a bound, which was guessed from whether the loop had asked `time_is_up`.

**Fix:** The [larger of the two claims](../claims.md) counts, and the bound is gone.

**Test:** `test_work_that_missed_the_close_goes_into_the_next_round_and_is_claimed_there_alone` and
`test_a_carried_round_keeps_its_weight_in_a_loop_that_goes_by_the_seconds_left` in `tests/train/test_overlap.py`.

**Cost:** Two partial passes over different records count only as the larger.
