Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# A short break between nodes let a resumed checkpoint through

**Found by.** A model-run test of what a node assumes of its connections.

**How it showed.** The nodes lost each other for half a second during an upload. A checkpoint that is otherwise refused was accepted, with
no warning, and undid 55% of a round.

**Cause.** The gateway passed over an older version on any error in reading its head. That was meant for versions that are gone.

**Fix.** It passes over a version only if that has expired or no live node holds it, and logs that. Any other failure is a 503, and the site
sends again. The signs ([signed-starts.md](../signed-starts.md)) need no older head, so they still judge an upload whose comparison is left
out.

**Test.** `tests/store/test_older_heads.py`, `test_an_upload_is_not_judged_while_an_older_head_cannot_be_read`.

**Cost.** An upload waits while a live node holds the older head and cannot serve it.
