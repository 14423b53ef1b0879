Superseded by [naming a script's own code](../naming-own-code.md).

# The probe's pass stayed in a running mean

**Found by:** a model-run test of the probe's later tries.

**How it showed:** A hook assigned a running mean to a tensor's `data`, and a loss used it. The run had other bits than without the verifier.

**Cause:** The probe undoes the operators that write to a tensor, and that assignment is none.

**Fix:** A plain tensor that takes no gradient gets its memory back, if the script's code names `data`.

**Test:** `test_the_probe_leaves_nothing_in_what_a_script_keeps` with `assigned_data`, in `tests/verify/test_altered_code.py`.
