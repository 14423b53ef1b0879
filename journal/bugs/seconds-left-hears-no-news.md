# `seconds_left` did not hear of a pause, an early close or a new deadline

**Found by:** a model-run test of the clients, by reading.

**How it showed:** A loop `while round.seconds_left > 0` trained on through a pause, and past a deadline that the admin had brought forward.

**Cause:** Only `time_is_up()` and `has_ended()` began to listen to the cluster.

**Fix:** `seconds_left` begins too, once the adapter has changed. Before that, a pause would end the loop with nothing to push, which is an error.

**Test:** `test_a_loop_that_reads_only_the_seconds_left_hears_of_a_change` in `tests/train/test_deadline.py`.

**Cost:** One long poll a round. With several processes nothing changes: each would hear at another step, and the rest would hang in the next one. They need `time_is_up()`.
