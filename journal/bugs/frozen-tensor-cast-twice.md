# A frozen tensor that had been through both 16-bit types was taken for a changed one

**Found by.** A lead from a model-run test of the clients.

**How it showed.** A float32 tensor that is pulled in bfloat16, loaded in float16 and saved in float32 "differs from the base".

**Cause.** The comparison allowed for one cast before the saved dtype. With `site_dtype`, the pull has made one already.

**Fix.** It allows both, in either order.

**Test.** `tests/checkpoints/test_adapter.py`: `test_a_frozen_tensor_may_be_pulled_in_one_half_loaded_in_the_other_and_saved_wide`.

**Cost.** None.
