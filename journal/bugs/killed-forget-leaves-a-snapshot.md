# A killed `--forget` brought back a snapshot that a prune had dropped

**Found by:** a model's reading of the fix for `--forget` beside a prune.

**How it showed:** In a test, the `--forget` wrote a snapshot anew just after its drop, and was killed. The snapshot was listed again.

**Cause:** The prune leaves a note for each running `--forget`, and only that run read it.

**Fix:** Every reader passes over a snapshot that has such a note, and the next sweep deletes it. Going by `dropped/ID` would be simpler, but would also delete a snapshot that an operator has copied back after a mistaken prune.

**Test:** `test_an_erasure_that_is_killed_after_it_wrote_back_a_dropped_snapshot_leaves_none` in `tests/ops/test_pruning.py`.

**Cost:** One more listing for each read of the snapshots.
