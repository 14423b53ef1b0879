# `train --hours` miscounted its rounds

**Found by:** a model-run test of a whole programme.

**How it showed:** Under torchrun, `--rounds 2` over two days hung or failed in the last round. With `--until`, a site that never trained
exited with 0, and by day a second `train` in its folder was not refused. `--rounds` also began again after a take-over.

**Cause:** The rounds were counted from the reports, which only the first process makes, and each day and model judged only its own. Only
the day's process took the folder's lock.

**Fix:** One tally lasts for the whole command, and every process adds each answer to it. It decides how many rounds are left, and whether
the command failed. The command and the process that trains each hold a lock.

**Test:** `test_several_processes_count_their_rounds_alike_over_days` and
`test_outside_its_hours_it_keeps_its_folder_and_fails_if_no_round_is_left` in `tests/train/test_unattended.py`, and
`test_the_rounds_are_counted_over_both_models` in `tests/train/test_next_model.py`.
