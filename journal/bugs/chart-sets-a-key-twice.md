# A host's own `threads` kept its pod from starting

**Found by:** a model-run test of links, as a lead.

**How it showed:** The node ended with "Cannot overwrite a value".

**Cause:** The chart put its own settings, by default `threads = 4`, before the host's file.

**Fix:** It leaves out the keys that the host's file sets.

**Test:** `test_the_pods_settings_and_commands_wait_to_be_founded_and_then_run_a_round` in `tests/platform/test_chart.py`.

**Cost:** None.
