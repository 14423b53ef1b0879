# A merged adapter stayed in a bfloat16 base

**Found.** By a model-run test of the training connectors.

**How it showed.** A Learner called `merge_and_unload()` after each push, as the manual allows. With small updates, its model held
5.8 times what had been learnt by round 16, and every push was accepted.

**Cause.** The Learner knew of a merge only by seeing the weight change, and forgave two roundings, which is 1.6% in bfloat16. A
small merge moves entries by one. The matrix was then patched and not set anew, and noted as right. The only test of this path
used float32.

**Fix.** `train/model/watch.py` hashes every byte, so a merge that changes anything is seen, and the matrix is set anew. Marking
matrices in `merge_and_unload` would have mended this one route and no other. Round 16 now holds 1.00 times what was learnt.

**Test.** `tests/train/test_frozen.py`, `test_a_merge_that_moves_weights_by_one_rounding_is_taken_out_again`.

**Cost.** The hashing, which [training-state.md](../training-state.md) times.
