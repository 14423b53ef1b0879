# `--json` on a full disk ended with a traceback

**Found by:** a model-run test of the client, as a lead.

**How it showed:** `pull --json > /dev/full` printed a traceback.

**Cause:** The error was reported on the same output that had just failed.

**Fix:** If the report cannot be written there, the line on stderr and the exit code stand alone.

**Test:** `test_an_output_on_a_full_disk_gives_no_traceback` in `tests/client/test_commands.py`.
