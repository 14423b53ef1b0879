Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# A base whose biases alone were stale passed above rank 0

**Found by:** a model-run test of the clients and of training, as a lead.

**How it showed:** After a round that trained only biases, the earlier base was accepted, in memory or as a copy. Its biases undid that round.

**Cause:** All extras were taken to come from the pulled adapter, which holds only those of `modules_to_save`.

**Fix:** `starting.from_the_base` says which matrices come from the base, for the digests and for the comparison of a copy.

**Test:** `test_a_base_whose_biases_alone_are_stale_is_refused` in `tests/client/test_loaded_base.py`.

**Cost:** None.
