# A Learner sits out after `round clear-precedent`

**Found by:** a model-run test of sites' identities.

**How it showed:** Its upload was refused as an outlier. 75 s after the command it still waited for the next version, which could not come without it.

**Cause:** `Round._deliver` takes a round for lost only after `paused` or `withdrawn`, so the schedule is done with it. Only `train` watches the precedent.

**Open.** Left to try: take the round again once the precedent is gone or the settings have changed.

**Test:** `test_a_learner_takes_its_round_again_once_the_precedent_that_refused_it_is_cleared` in `tests/train/test_open_rounds.py`, which is expected to fail.
