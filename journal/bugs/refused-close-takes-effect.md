# A close that had been refused closed the round later

**Found by:** a model-run test of the core under load.

**How it showed:** The close of round 2 was sent during round 1. One attempt was held up, and its repeat was refused. When the
first arrived in round 2, it closed it.

**Cause:** The outcomes of closes are forgotten at each publish, on the grounds that their round is over. That of a round still to
come went with them.

**Fix:** Such a refusal is kept like any other outcome.

**Test:** `test_the_close_of_a_round_to_come_stays_refused` in `tests/rounds/test_retention.py`.
