# A Learner refused a base that was cast twice

**Found by:** a model-run test of the clients and of training, as a lead.

**How it showed:** A float32 checkpoint that was loaded in bfloat16 and then cast to float16 was refused as changed.

**Cause:** Only single casts were hashed, and each of the two halves loses something that the other keeps.

**Fix:** A wider tensor is also hashed through both, in either order. A third cast changes nothing more.

**Test:** `test_no_chain_of_casts_is_a_change` and `test_a_base_that_was_cast_twice_trains` in `tests/train/test_frozen.py`.

**Cost:** Noting a float32 tensor hashes 12 bytes an entry, where it was 8. A 16-bit one costs the same as before.
