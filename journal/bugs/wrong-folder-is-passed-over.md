# `pull --carry` passed over a wrong folder, and the corrected pull waited out the round

**Found by:** a model-run test of the fixes at sites.

**How it showed:** `pull --wait --carry` named a folder with only a log, and succeeded with a warning. The same command with the right folder then waited for the next version, while the open round lacked the site's work.

**Cause:** [An earlier fix](a-log-stops-the-loop.md) took every folder without weights for a killed trainer's. We had thought that another pull would always mend a mistake.

**Fix:** Such a folder is refused again, before the pull changes anything, unless it has a checkpoint or a half-made save, or only what PEFT and a Trainer write first. The warning that lists checkpoints now says to leave out `--wait`.
We did not add more names of logs, since any trainer may choose its own.

**Test:** `test_nor_does_one_that_left_other_files_too` in `tests/client/test_carry.py`.

**Cost:** A log from before the first checkpoint stops a loop again, with a refusal.
