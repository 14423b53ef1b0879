Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# The signs hid a checkpoint that was resumed at rank 0

**Found by:** a model-run test of the fixes to starts. [The signs](../signed-starts.md) had caused it.

**How it showed:** A site went from pulling an adapter to `--rank 0`, and its trainer resumed the last checkpoint. It was
accepted, and five rounds counted twice. The release before refused it.

**Cause:** The test for components that the base already holds compared rows with their signs, and a checkpoint has those of an
earlier version.

**Fix:** Each row's sign is aligned first.

**Test:** `test_the_tail_is_not_repeated_under_another_versions_signs` in `tests/arithmetic/test_ancestry.py`.
