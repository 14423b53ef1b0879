# An erasure during a restore ended no token

**Found by:** a model-run test of the operator's tools.

**How it showed:** A site was erased while its model's restore was cut, or while the model stood at a snapshot from before that site. After the next restore its token worked, and its upload counted.

**Cause:** The erasure marked only the models that were gone, and one that is partly or wholly back is not.

**Fix:** It marks every model of that name that was ever deleted, and is refused while one is unfinished. A restore works out its sites once more before its last write, since a mark can come while it runs.

**Test:** `test_an_erasure_holds_for_a_later_snapshot_and_waits_for_a_restore_that_was_cut` in `tests/ops/test_erasing.py`, and `test_a_restore_does_not_end_with_a_token_that_was_ended_while_it_ran` in `tests/rounds/test_restoring.py`.

**Cost:** One more pass over the sites in a restore.
