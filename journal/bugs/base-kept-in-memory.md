Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# An adapter on a base that was kept in memory was accepted

**Found by.** A model-run test of situations from public bug reports.

**How it showed.** A script loaded `work/base` once, and put each round's adapter on it. The export was off the site's
model by 0.28 of its training.

**Cause.** The check of the loaded base passed as soon as the path was the workspace's.

**Fix.** The push is refused if a pull has changed the base and nothing has read it since. See [which base was
loaded](../which-base-was-loaded.md).

**Test.** `tests/client/test_loaded_base.py`.

**Cost.** A pull hashes the matrices that it writes. Without access times the mistake is seen only if one process pulls and pushes.
