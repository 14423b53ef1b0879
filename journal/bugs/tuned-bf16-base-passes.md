# A lightly tuned copy of the base passed for the checkpoint

**Found.** By a model-run test of the training connectors.

**How it showed.** `load=` returned a bfloat16 model into which the site had once merged a LoRA. 29% of the MLP's weights
differed, and the push was accepted.

**Cause.** The comparison with the checkpoint had the same tolerance of two roundings as the watch.

**Fix.** A tensor must be the checkpoint's, or exactly a cast of it. That made the twin's own dtype matter: it is now loaded in
the dtype of the files' largest tensor, and a tensor that the files hold in another dtype is compared with the file.

**Test.** `tests/train/test_frozen.py`, `test_a_base_that_is_one_unit_off_the_checkpoint_is_refused`, and
`test_a_checkpoint_of_mixed_dtypes_loads_in_any` for what must still pass.

**Cost.** The hashing, which [training-state.md](../training-state.md) times.
