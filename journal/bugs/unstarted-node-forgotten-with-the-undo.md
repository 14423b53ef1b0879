# A node that had not started since a recovery was forgotten with its undo

**Found by:** a model-run test of the fixes to recovery.

**How it showed:** After a recovery that gave up a version, `nodes forget` took a stopped node without a word, though its disk had that version's files.

**Cause:** Only the node itself wrote [its key `left/NAME`](drain-leaves-undo-behind.md), at its next start.

**Fix:** A recovery that may lose anything writes that key for every node. A node that turns out to keep nothing deletes it.

**Test:** `test_nor_is_one_that_has_not_started_since_the_recovery` in `tests/recovery/test_leftovers.py`.

**Cost:** After such a recovery, a dead host is forgotten only with `--disk-lost`.
