# Sums that waited for their fold outgrew a node's memory

**Found by:** comparing what a deferred sum holds with what the memory plan has for it, before any release had folds.

**How it showed:** One site of rank 160 trained 48 matrices of 1100 x 2048, on a node with a `memory_bytes` of 1.5 GB. The node grew to 1.52 GB in round 3, so a container of that size would have been killed.

**Cause:** The plan counted a stacked sum as it is while uploads come. Once it is closed, it also has float64 copies of both heads, the sites' mean change to the head, and Gram matrices.
Those used to last only while one shard was finished. A deferred shard keeps them until its fold, so all shards have them at once. That was up to 1.3 times the plan at a head's rank of 64, and 1.8 times at 256.

**Fix:** For a matrix that can be deferred, the plan takes the larger of the two states. A dense sum's reservation already covered both. The same node now peaks at 1.03 GB.

**Test:** `test_stacked_sums_wait_for_their_fold_in_the_memory_that_the_plan_has_for_them` in `tests/arithmetic/test_deferring.py`.

**Cost:** The pilot's sums reserve 12.0 GB in place of 11.3. The small node above summed 12 groups again for their folds in three rounds, where it had summed 6.
