# `--forget` wrote back snapshots that a prune had deleted

**Found by:** a model-run test of the operator's tools.

**How it showed:** Nine of ten dropped snapshots were back, with an erased site and without their blobs.

**Cause:** It wrote each snapshot anew from an earlier listing.

**Fix:** It announces itself before it lists. Whoever deletes a snapshot or a model leaves a note for each announced run, and then deletes once more. The run repeats what the notes say. A lasting mark for every dropped snapshot was simpler, but a prune on a full disk could not write it. A run that is killed before it reads its notes can still leave such a snapshot, which `snapshot verify` or `list` shows.

**Test:** `test_an_erasure_writes_back_nothing_that_was_deleted_meanwhile` in `tests/ops/test_pruning.py` pauses it before each call.
