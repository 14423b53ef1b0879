# A setting that changed after the first step was verified

**Found by:** a model-run test of the clients, by reading.

**How it showed:** A run that set Mistral's `sliding_window` between two steps kept its proof.

**Cause:** Under plain PEFT the config was compared only at an optimizer's first step.

**Fix:** Any change of the config has the model examined again, so a harmless one keeps the proof.

**Test:** `test_a_setting_that_changes_between_steps_is_judged_too` in `tests/verify/test_matching.py`.

**Cost:** A copy of the config in each step.
