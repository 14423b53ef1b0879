Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# Under noatime, a failed pull hid a stale base

**Found by:** a model-run test of the sites' changes.

**How it showed:** One process pulled and pushed on a `noatime` mount, and kept round 1's base in memory. Its second pull failed on a full disk and was repeated.
The push was accepted, and the export was off by 0.28 of the training.

**Cause:** Any pull ends the watches on the start's files, since it opens them itself. So the repeat no longer knew which had been opened.

**Fix:** A pull that fails watches the files again, and keeps what had been opened before it.

**Test:** `test_a_pull_that_fails_does_not_forget_which_base_was_opened` in `tests/client/test_loaded_base.py`.

**Cost:** Under `noatime`, a trainer that loads the base just while a pull fails is not seen to, and needs a new load or `--assume-start`.
