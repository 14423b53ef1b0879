Superseded by [naming a script's own code](../naming-own-code.md).

# A patched image tower was verified

**Found by:** a reading of the probe.

**How it showed:** With the activation left out of an MLP in CLIP's image tower, the run was verified. The tower's answers were 21% off.

**Cause:** The probe gave the whole model one kind of input. CLIP takes none alone, and text does not reach a multimodal model's tower.

**Fix:** Each altered part that this input does not reach [gets an input of its own](../altered-code.md#other-parts).

**Test:** `test_a_patch_of_a_part_that_the_models_input_does_not_reach_is_judged` in `tests/verify/test_hidden_changes.py`.
