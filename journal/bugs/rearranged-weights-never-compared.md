# Packed experts and buffers were never compared

**Found by:** a model-run test of transformers' model families.

**How it showed:** A base with other experts, whose logits were 147% off, was verified and merged. So was one with other biases in its routers (39%),
or other frequencies in RoPE.

**Cause:** The verifier compared the parameters for which the layout names one stored tensor, and passed over all else.

**Fix:** Every tensor of the model must be matched. See [matching-everything.md](../matching-everything.md).

**Test:** `test_one_changed_entry_of_any_tensor_ends_the_proof` in `tests/verify/test_matching.py`.

**Cost:** The first step holds one layer's experts twice more in the host's memory.
