# A killed trainer's log stopped a loop that always carries

**Found by:** a lead from a model-run test of the clients.

**How it showed:** A trainer's folder had no adapter yet, but a log or GRPO's `completions/`. Every `pull --carry` was refused.

**Cause:** [The earlier fix](cut-save-stops-the-loop.md) listed the files that such a folder may have.

**Fix:** Any folder without weights, other than in its checkpoints, is dropped with a warning. One with weights elsewhere is still refused, since it is the wrong folder or another format.

**Test:** `test_nor_does_one_that_left_other_files_too` in `tests/client/test_carry.py`.

**Cost:** A wrong folder with no weights at all gets the warning in place of a refusal. The right one can still be carried by another pull.
