# Nodes did not notice a SQLite ledger that was put back under them

**Found by** a model-run test that followed up others' leads.

**How it showed.** After `.restore` on the live file, all nodes stayed ready. An upload got a receipt and was not counted, and a revocation was
confirmed and had no effect.

**Cause.** New writes took revisions that the views had already passed. A write was thought to be in the view at once, and the watch waited for higher ones.

**Fix.** A write at such a revision is answered as unavailable, and the node reads the ledger afresh, which it then refuses. The watch ends if the
file's revision falls, or if the last change that it delivered has become another.

**Tests.** `test_a_file_that_is_put_back_under_a_running_node_is_refused` and
`test_a_watch_ends_if_the_file_is_replaced_by_one_that_has_moved_on_further` and
`test_a_write_that_lands_in_another_history_than_the_views_is_not_confirmed` in `tests/store/test_mirror.py`.

**Cost.** One more lookup for each batch of changes.
