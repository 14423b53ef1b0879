# A slow watch skipped writes, and its node kept a false view

**Found by** a model-run test of the core under load.

**How it showed.** A node with a slow link to the ledger was paused for a minute. It came back ready, lacked an acknowledged upload and admitted a revoked
token, for good. Where it merged the only matrix, the version was published without that upload.

**Cause.** Before 3.4.31 and 3.5.13, etcd can drop the notice that a watch's history was compacted, and go on from a later revision.

**Fix.** A watch that keeps up gets each revision as one message, in a row. After any other message the client asks the member whether the revision that it had
reached is still kept, before it passes anything on. If not, the node reads the ledger afresh.

Ending the watch at every gap would be simpler, but other users of the same etcd leave gaps all the time. Asking only at gaps would miss a revision that
lost just its deletions. Refusing those releases would refuse Debian 12's.

**Test.** `test_a_watch_that_may_have_skipped_compacted_changes_ends` in `tests/ledger/test_leaving.py`.

**Cost.** One read from the member's memory for each batch of a watch that is catching up.
