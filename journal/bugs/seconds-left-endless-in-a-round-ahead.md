# `seconds_left` never ran out in a round that began ahead

**Found by:** a model-run test of the clients.

**How it showed:** Under `overlap=True`, a loop `while round.seconds_left > 0` trained for ever in its second round, and the cluster waited for it.

**Cause:** A round got its deadline only as its version was switched in, and that loop calls nothing that switches.

**Fix:** Once the version has arrived, `seconds_left` goes by the deadline that came with it, and `push` switches. If the round must begin again, it is 0 as soon as the adapter has changed.

Switching as the property is read was rejected. A program may read it in the middle of a step, or in only one of its processes.

**Test:** `test_a_loop_that_asks_only_for_the_seconds_left_gets_the_deadline_of_its_round` and `test_that_loop_ends_if_its_round_must_begin_again` in `tests/train/test_ahead.py`.

**Cost:** Such a loop takes all of a round's steps on the version before, and the switch takes from the push's time.
