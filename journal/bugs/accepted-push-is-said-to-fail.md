# A Learner said that an accepted push had failed

**Found by:** a model-run test of outside libraries.

**How it showed:** A script kept `learner.rounds()` in a variable and ended before the generator did. Its last line was "the last push has failed after the loop was left: 'NoneType' object has no attribute 'encode'".

**Cause:** The loop was left twice: by the exit handler, and again when Python closed the generator while it cleared its modules.

**Fix:** It is left once.

**Test:** `test_a_programs_end_shows_in_its_exit_code_and_in_the_list_of_sites` in `tests/train/test_ending.py` counts those lines.
