Superseded by [naming a script's own code](../naming-own-code.md).

# A patch of a sharded model was verified

**Found by:** the probe's own design, which left such models out.

**How it showed:** Under FSDP or ZeRO-3, a layer that was patched to add 1 to its output kept the proof.

**Cause:** One process cannot gather the weights by itself, so the probe was not run.

**Fix:** The process [runs the model alone](../altered-code.md#sharded-models), on weights from the pull.

**Test:** the cases that end in `that acts` or have `harmless`, in `tests/verify/cases.py`.

**Cost:** A process whose model is altered reads the base about five times more at its first step.
