Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# A busy cache let a resumed checkpoint through

**Found by.** A model-run test of what a node assumes of its connections.

**How it showed.** One slow download held a small cache for ten seconds, and a resumed checkpoint that was pushed with curl meanwhile was
accepted.

**Cause.** The read of the older head waited for room in the cache, failed as `busy`, and was taken for a version that is gone.

**Fix.** Both halves are mended: see [blip-skips-start-check.md](blip-skips-start-check.md) and
[slow-readers-stop-uploads.md](slow-readers-stop-uploads.md).

**Test.** `tests/store/test_older_heads.py`, `test_an_upload_is_not_judged_while_an_older_head_cannot_be_read` and
`test_a_head_is_read_while_downloads_hold_the_whole_cache`.

**Cost.** None beyond theirs.
