# A restart sent steps that the site had held back

**Found by:** a model-run test of the sites' clients over many rounds.

**How it showed:** A loop left out the push of a pass that was ahead of its version, and was restarted. The next upload held those steps.

**Cause:** Such a pass counted as put off, and a round that is put off keeps its saved work. In turn, the steps of a round that really was
put off were not saved before the wait.

**Fix:** A round records whether `push` was called, and drops the unsent work if not. One that is put off saves its steps with their
position.

**Test:** `test_a_restart_resumes_the_steps_of_a_round_that_was_put_off_unless_they_were_held_back` in `tests/train/test_unsent.py`.
