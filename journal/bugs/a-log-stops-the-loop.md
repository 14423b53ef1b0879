# A killed trainer's log stopped a loop that always carries

**Found by:** a lead from a model-run test of the clients.

**How it showed:** A trainer's folder had no adapter yet, but a log or GRPO's `completions/`. Every `pull --carry` was refused.

**Cause:** [The earlier fix](cut-save-stops-the-loop.md) listed the files that such a folder may have.

**Fix:** Other files are taken for logs if a checkpoint or a half-made save is beside them. A folder with weights elsewhere is still refused, since it is the wrong folder or another format.
We first passed over every folder without weights, and [undid that](wrong-folder-is-passed-over.md).

**Test:** `test_nor_does_one_that_left_other_files_too` in `tests/client/test_carry.py`.

**Open:** A trainer that is killed before its first checkpoint, and has left a log, still stops the loop until the log is removed. A wrong folder can have the same files. `test_nor_does_a_log_from_before_its_first_checkpoint` is expected to fail.
