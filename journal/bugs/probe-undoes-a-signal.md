Superseded by [naming a script's own code](../naming-own-code.md).

# The probe undid a signal handler's write

**Found by:** a lead from a model-run test of the probe's fixes.

**How it showed:** A handler set the script's `STOP` during a probe, and the variable was false again afterwards.

**Cause:** If a hook named `getattr`, all the script's globals were put back.

**Fix:** Only those that its code assigns to are put back, unless it calls `globals`.

**Test:** `test_the_probe_undoes_no_write_of_a_signal_handler` in `tests/verify/test_hidden_changes.py`.
