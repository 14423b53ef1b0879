Superseded by [naming a script's own code](../naming-own-code.md).

# The probe's limits misjudged pretrained models

**Found by:** a measurement of 13 pretrained models.

**How it showed:** In 16 bits, a steering vector in T5 moved the answers by 4 to 9%, within the limit. In float32, Whisper under bfloat16's autocast moved by 3.4%, beyond it.

**Cause:** The limit went by the size of the weights' dtype, and came from random models.

**Fix:** It [goes by](../altered-code.md#the-limits) the dtypes that the pass computed in, and by what rounding does to that model.

**Test:** `test_16_bits_excuse_only_what_rounding_does_to_this_model` and `test_a_patch_may_compute_in_fewer_bits_than_the_weights_have` in `tests/verify/test_altered_code.py`.
