Superseded by [snapshots](../backup-snapshots.md). A run no longer decides whether it may replace the last backup.

# A backup was refused for the pin of a version that its folder never had

**Found by:** a model-run random test of backups, restores and accepted ledgers.

**How it showed:** A folder at version 18 was said to hold "the unpinning of version 19".

**Cause:** After a model has gone back, each pin that differs needs its line in the log. A resumed model, or one restored from a later backup, can have a pin without it.

**Fix:** Only the pins of versions up to the folder's are compared.

**Test:** `test_and_after_a_later_version_was_pinned_in_a_line_that_is_lost` in `tests/rounds/test_resuming.py`.

**Cost:** None.
