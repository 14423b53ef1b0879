# A node kept a view with half of a transaction

**Found by:** following up [a traceback of 0.7.0](old-node-stops-with-a-traceback.md).

**How it showed:** A batch of changes ended a node's lease and then raised the format. `is_serving` raised the same `KeyError` as in 0.7.0. A fact that could not be decoded did that too.

**Cause:** Only the seals were checked beforehand. At any other failure the view kept the earlier changes and their revision, without the sets that are derived from them.
Requests under way read that view, and a stopping node saved it as its note.

**Fix:** A view that meets a fact which it cannot read is made again from the facts that it had before the batch.

**Test:** `test_a_view_takes_in_nothing_of_changes_that_it_cannot_all_read` in `tests/store/test_mirror.py`.
