# `--task` crashed on a head with a bare parameter

**Found by:** a model-run test of transformers' model families.

**How it showed:** A wav2vec2 with `use_weighted_layer_sum` gave an `AttributeError`.

**Cause:** Each name outside the body was taken for a module.

**Fix:** The weights of the layers are kept, or begin even. They stay frozen, since PEFT trains only modules whole. Any other bare parameter that the
checkpoint lacks is refused by name.

**Test:** `test_a_head_may_have_a_parameter_outside_any_module` in `tests/train/test_families.py`.

**Cost:** None.
