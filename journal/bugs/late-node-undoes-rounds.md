# A late `--accept-ledger` undid rounds that had run since the recovery

**Found by:** a model-run test of the fixes to the ledger.

**How it showed:** Two nodes had been down since the ledger's copy was made. They accepted first, and a round was published. Then
a node that had seen twelve more rounds accepted, and the model jumped to the abandoned history.

**Cause:** A node whose note was not ahead of the copy left no line in the log, so the late node could not tell that the ledger
had moved on. And an upload since only changed which version was taken for the copy's, which a note far enough ahead passed all
the same.

**Fix:** Every acceptance leaves its line. A note that is ahead changes nothing once an upload has come after such a line, or once
the ledger has an upload that the note's history cannot have had.

Still open: if no node was started with the option, as the manual says to, and only sites that also took part in the lost rounds
have uploaded, nothing marks the recovery. Comparing the members' incarnations with the note is left to try.

**Test:** `test_a_late_node_does_not_undo_what_nodes_that_lacked_nothing_have_done` in `tests/rounds/test_resuming.py`. The open
case is the expected failure after it.
