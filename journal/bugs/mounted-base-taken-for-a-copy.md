Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# An earlier base passed if it was loaded through a second mount

**Found by:** a model-run test of the watch for opens, on real mounts.

**How it showed:** A trainer kept a base that it had loaded through a bind mount of the workspace, and its next push was accepted.

**Cause:** The path resolved to another name than the workspace's, so the folder was compared as a copy. It held the pulled weights, as it always does.

**Fix:** A folder whose files are the pulled files themselves is judged as the workspace's base.

**Test:** `test_another_way_to_the_pulled_files_is_no_copy` in `tests/client/test_loaded_base.py`.

**Cost:** None. A true copy that is renewed after each pull while the trainer keeps its model still passes, since copying reads the new base.
