# On a GPU, a stale quantized base trained on instead of being stopped

**Found by:** `test_a_quantized_base_is_told_from_an_earlier_one`, when it [first ran on CUDA](../second-run-on-cuda.md). 0.10.1 has the same line.

**How it showed:** A run on an earlier base in 4 or 8 bits should stop at its first step with `WrongStart`. It warned that "the comparison failed", and trained on unverified.
A model refuses such a push by default, so the site would lose its round. A model that allows unverified pushes would have no proof that the start was wrong.

**Cause:** `is_loaded_from` quantizes the stored matrix on the model's device. If those codes differ, it tries the CPU, on which a saved copy may have been made. It compared the CPU's codes with the GPU's where each lay, which torch refuses.
A right base matches at the first try, and without a GPU the two devices are one, so no other test came to that comparison.

**Fix:** The codes are moved to the device that holds the weight.

**Test:** That one, on a GPU. `test_codes_are_compared_on_the_device_that_holds_them`, also in `tests/verify/test_devices.py`, needs none: it gives the CPU a second device, and fails without the fix.

**Cost:** None for a base that matches at the first try.
