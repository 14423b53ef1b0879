# The callback gives all of a site's processes one seed

**Found by:** a model-run test of the clients and of training.

**How it showed:** From round 2, two processes under GRPO sampled the same completions for 6 of 6 prompts, against none without
the callback.

**Cause:** `on_train_begin` sets one seed, which undoes the trainer's seed for each process.

**Fix:** Open, and not yet tried. Mix the round into each process's own seed, and give the shared one only to the sampler.

**Test:** `test_processes_that_were_seeded_apart_stay_apart` in `tests/train/test_callback.py`, expected to fail.
