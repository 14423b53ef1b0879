Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# LoftQ and PiSSA were merged in round 1 after the default pull

**Found by:** a model-run test of the clients. 0.5.0 has it too.

**How it showed:** After a pull at rank 16, LoftQ replaced the pulled adapter, or PiSSA was made from its config. The push was accepted, and the model gained the
whole borrowed start: 17 and 40 times the training.

**Cause:** Only factors from a pull at rank 0 were compared with the base. Above that the cluster asks that they hold their start. But the start of a matrix that no round has
trained is zero, which any factors hold.

**Fix:** Such a matrix is compared with the base too, unless half of its rows of A are still those that were pulled. Judging all of them would have cost every push of round 1
some matrices of the base, and would have put right training at the mercy of a statistical test.

**Test:** `test_a_folder_is_refused_where_it_replaced_a_pulled_adapter_in_round_1` in `tests/train/test_loftq.py`.

**Cost:** A push reads the heads of its untrained matrices once more. The [limits of the comparison](../borrowed-starts.md) are those at rank 0.
