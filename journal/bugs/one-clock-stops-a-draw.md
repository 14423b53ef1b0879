# A slow clock stopped a sampled round

**Found by:** a model-run test of links and clocks.

**How it showed:** A round of 5 s that was resumed through a node an hour behind had not doubled its draw after 61 s.

**Cause:** The draw's age was `widened_at - opened_at`, and the resume set the second by another clock. Also, an ended programme went on doubling its draw.

**Fix:** The draw notes the opening that its age belongs to, and a new opening voids that age. An ended programme draws no more.

**Test:** `test_a_round_that_a_slow_clock_opens_anew_draws_more_on_time_and_an_ended_one_never` in `tests/rounds/test_sampling.py`.

**Cost:** None.
