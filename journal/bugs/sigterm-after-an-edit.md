# SIGTERM just after an edit pushed a single step

**Found by:** a lead from a model-run test of the clients.

**How it showed:** With `--no-overlap`, a record was removed and SIGTERM came in the same training. `train` dropped its work, began again, and pushed one step on 8 of 39 records. That took the site's place in the round.

**Cause:** The withdrawal left the block that defers the signal by an exception, and nothing looked at the signal before the next training.

**Fix:** `train` ends once it has dropped the work. A restart trains the whole round.

**Test:** `test_sigterm_after_an_edit_starts_no_new_training` in `tests/train/test_unattended.py`.
