# A backup let go of the last copy of a pinned version

**Found by:** a model-run test of the fixes to backup and restore.

**How it showed.** A version was pinned and backed up, then unpinned and pinned again. A restore of an older backup lost the
pin, and the version expired. The next backup should have been refused, and deleted the version from its folder.

**Cause.** Any new line of the log that gave a setting its present value excused the difference, even one that the admin
had taken back.

**Fix.** Only the last line about each pin, policy field and cap counts.

**Test.** `tests/rounds/test_restoring.py`: `test_a_change_that_was_taken_back_excuses_no_loss`.

**Cost.** None.
