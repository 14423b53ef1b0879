# With `--best`, a recovery still called expired versions lost

**Found by:** a model-run test of the clients' record.

**How it showed:** After a recovery from an older copy, versions that had since expired were listed. `backup` failed, and a drain never ended.

**Cause:** [The recovery dropped](recovery-calls-expired-files-lost.md) only what the copy's ranking had already beaten, and that ranking spares every recent version.

**Fix:** It drops any such version but the first, the newest, the best, a pinned one and one that the round restores.

**Test:** `test_nor_does_a_version_that_only_might_have_become_the_best` in `tests/recovery/test_admins.py`.
