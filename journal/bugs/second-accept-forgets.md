Superseded by [named histories](../named-history.md). `exactmerge recover` has replaced `--accept-ledger`.

# Accepting the wrong copy erased the nodes' notes

**Found by** a model-run test that followed up others' leads.

**How it showed.** An operator accepted a copy, saw that it was too old, and accepted the newest. A revoked token worked again. If the first copy was
from before the model, the model was left at a version that no disk had.

**Cause.** A node rewrote `models.json` from whatever ledger it had accepted.

**Fix.** Each note is made from the ledger and the note before. It keeps every ended token, and each model that the accepted ledger lacks or has put back,
until that model publishes again. Keeping whole earlier notes was dropped: months later they would bring back versions that were given up on purpose.

**Tests.** `test_a_copy_that_was_accepted_by_mistake_changes_nothing_for_the_next` in `tests/rounds/test_resuming.py`.
`test_a_second_copy_is_mended_from_what_the_node_knew_before_it_accepted_the_first` in `tests/ops/test_remembering.py`.

**Cost.** The note can be twice as large after a recovery. Nodes still delete the files of a model that the ledger lacks after ten minutes.
