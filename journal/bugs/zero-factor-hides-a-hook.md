Superseded by [naming a script's own code](../naming-own-code.md).

# A factor of zero hid a hook

**Found by:** a model-run test of the clients.

**How it showed:** At rank 0, a hook between the two factors kept the proof. The merged answers were 13% off.

**Cause:** The probe runs before the first step, when B is zero.

**Fix:** If an adapted layer is altered, the probe runs once more with drawn factors. To probe again at later steps would still miss what the last steps add.

**Test:** `test_an_adapter_must_add_the_product_of_its_factors_even_if_that_is_zero_yet` in `tests/verify/test_altered_code.py`.

**Cost:** Two more passes for such a script.
