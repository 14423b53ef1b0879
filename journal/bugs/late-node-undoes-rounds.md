Superseded by [named histories](../named-history.md). `exactmerge recover` has replaced `--accept-ledger`.

# A late `--accept-ledger` undid rounds that had run since the recovery

**Found by:** a model-run test of the fixes to the ledger.

**How it showed:** Two nodes had been down since the ledger's copy was made. They accepted first, and a round was published. Then
a node that had seen twelve more rounds accepted, and the model jumped to the abandoned history.

**Cause:** A node whose note was not ahead of the copy left no line in the log, so the late node could not tell that the ledger
had moved on. And an upload since only changed which version was taken for the copy's, which a note far enough ahead passed all
the same.

**Fix:** Every acceptance leaves its line. A note that is ahead changes nothing once an upload has come after such a line, or once
the ledger has an upload that the note's history cannot have had.

That left the case where no node was started with the option, and only sites that also took part in the lost rounds had uploaded.
A note now lists each node's last start. A later start in an older ledger is not of the noted history, so neither is an upload that
follows it. The uploads' times would show more, but a wrong clock would then keep a model from resuming, and its files would be deleted.

The ledger keeps only each node's last start, so nothing showed if all those nodes were started again after the upload. Taking any
unknown start for a recovery would cover that, but one node that boots by itself before step 5 would then cost a model every version
since the copy. So the evidence goes on the upload: its entry names the starts of the nodes that took it. A backup leaves them out, as
they mean nothing in another ledger. Revisions are given anew after a copy, so a new start can also be lower than one in the lost
history. Each start therefore lists the 16 before it, and one that lies between two that followed each other is unknown too.
Knowing a start by its revision alone failed on real nodes now and then: the first starts after a copy often get the very same
revisions in both histories. So a start also has its time, which is only compared for equality.

A note rules out no start of a node that it never saw, so an upload that only such nodes took was still undone. That one now counts as new
if the noted model never came so far in [its stretch](backup-erases-another-history.md).

So does one whose nodes the note saw only later, as when both histories added hosts of the same names: a start before the first noted one is not ruled out either. The stretch
now decides whenever none of the upload's starts is in the note. A model-run test of the core found that by reading; on five real nodes the model jumped from version 1 to 11 and the upload was lost.

**Cost:** About 100 bytes of the ledger for each site. The fields are optional, so the format stays.

**Test:** `test_a_late_node_does_not_undo_what_nodes_that_lacked_nothing_have_done` in `tests/rounds/test_resuming.py`, and those
after it.
