# A node whose folder was emptied could be slow to save its witness again

**Found by:** a model-run review of tests that had been loosened.

**How it showed:** A test had been given 10 s to see the witness again, where it once wanted it there after the repair and one round.

**Cause:** By reading, a save that meets the removal fails, and the next comes 1.2 s later. We did not reproduce that.

**Fix:** The node saves its witness as soon as it has noticed the loss.

**Test:** `test_a_running_node_whose_files_are_removed_disowns_them_and_gets_them_back` in `tests/store/test_surviving.py` no longer waits.

**Cost:** None.
