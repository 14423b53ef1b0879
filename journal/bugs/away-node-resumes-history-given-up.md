Superseded by [named histories](../named-history.md). `exactmerge recover` has replaced `--accept-ledger`.

# A node that was down through a restore, and accepted first, brought the old history back

**Found by:** a model-run test of backups and accepted ledgers.

**How it showed:** One node died at version 11. The model was restored in place, and went on to another version 10. That node was the first to accept a copy of the ledger from version 1.
The model resumed at the old 11, and the other nodes deleted every true version. In any other order it resumed at 10.

**Cause:** A node gave way to any version that nodes which had started before it were holding. That rule is meant for the copy's own version.

**Fix:** It does not give way to a version that another note has resumed, if its own has a deletion or a fork more, and no upload has been accepted since. The same mistake followed an earlier acceptance in place of the restore.
Nodes that already serve the higher number let lower ones expire, so the write that resumes a model also checks that its oldest versions are still listed.

Where the first node holds the copy's own version, the copy still stands, as the manual says. The other nodes then [keep their files](wrong-copy-erases-versions.md), so the steps can be repeated in another order.

**Test:** `test_so_it_does_over_nodes_that_were_away_while_the_model_was_put_back` in `tests/rounds/test_resuming_at_once.py`.

**Cost:** A disk from before a restore no longer undoes it by accepting first, unless the ledger's copy is at a version that it holds.
