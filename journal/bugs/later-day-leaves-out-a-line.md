# `train --hours` left out the last record on each later day

**Found by:** a lead from a model-run test of the clients.

**How it showed:** Words were added to the last line of a text file after the command had started, and the file had no final line break. Each later day's process left the last record out of its first round, as half written.

**Cause:** Each day's process got a copy of the first day's records, and so saw the same line grow again.

**Fix:** The process that stays keeps only their hashes, unless they came from a pipe. A day's process reads the file as a restart does, and still waits for a half-written line of JSON.

**Test:** `test_a_later_day_trains_on_a_last_line_that_has_long_been_finished` in `tests/train/test_unattended.py`.

**Cost:** The file is read once more on the first day.
