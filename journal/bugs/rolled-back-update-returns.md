# An update that was rolled back came back with its checkpoint

**Found by.** A model-run test that rebuilt situations from public bug reports.

**How it showed.** The admin rolled back the last round. The site's job ran again, resumed its finished checkpoint and pushed it. The next
version was the undone one again, at every rank tried.

**Cause.** The checkpoint began at the restored weights, and the new version had the very same head, so nothing told the two starts apart. A
discard is alike.

**Fix.** Each version gives its heads' components signs of its own, also one that repeats earlier weights; see
[signed-starts.md](../signed-starts.md). The checkpoint has the old version's signs, and is refused even if it was trained further or is
vouched for. Searching for the same bytes would not have been enough: two more steps defeat it.

**Test.** `tests/client/test_wrong_starts.py`, `test_an_update_that_was_undone_does_not_return_with_its_checkpoint`.

**Cost.** A site cannot send its old factors again after a discard. It trains from the new version.
