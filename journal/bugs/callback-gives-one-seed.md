# The callback gives all of a site's processes one seed

**Found by:** a model-run test of the clients and of training.

**How it showed:** From round 2, two processes under GRPO sampled the same completions for 6 of 6 prompts, against none without
the callback.

**Cause:** `on_train_begin` sets one seed, which undoes the trainer's seed for each process.

**Fix:** The round is mixed into the seed that each process has, `torch.initial_seed()`. So processes that were seeded apart stay
apart, and those that must agree, as under tensor parallelism, still do. Only the sampler gets the seed that all share.

**Test:** `test_processes_that_were_seeded_apart_stay_apart` in `tests/train/test_callback.py`.

**Cost:** Where `data_seed` is set, dropout from round 2 on follows `seed`, as it does in round 1, so such a run draws other masks than before.
