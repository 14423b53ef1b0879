# The integer kernel could meet an instruction that its machine hides

**Found by:** a model's reading of the journal.

**How it showed:** It was never seen. A hypervisor that offers VNNI and hides another AVX-512 set would crash a node on its first
rounded upload.

**Cause:** The kernel is compiled for five sets, and asked for one.

**Fix:** It asks for all five. The float kernels and the upload coder had the same gap, for AVX-512F, AVX2, FMA and POPCNT, and now ask for those too.

**Test:** `test_the_integer_kernel_is_available_only_with_every_set_that_it_is_compiled_for` in `tests/arithmetic/test_hidden_sets.py`.
It builds the module with the processor's answers replaced, and hides each set in turn. No hypervisor with such a mask was tried.
