# An erased site's name stayed in the files of rounds that were given up

**Found by:** a model-run check of the clients' record, as a lead that it saw once. A model-run test of the operator's tools then repeated it.

**How it showed:** After restores and recoveries, a model stood at version 31. Files of its rounds 33 to 36 lay in `blobs/`, and named sites that had since been erased.

**Cause:** The sweep spares a blob until its round is over, since a write may yet name it. A model that went back may never reach those rounds again. After a restore, they are on any node that missed the deletion before it.

**Fix:** When a node sees that a model was put back, it notes which blobs it has that the ledger lacks. Once that model has an erased site, the node joins again and deletes them, as it does on a full disk.
The links under `left/` stay until a prune, so the recovery can still be undone.

To delete such blobs at every start would be simpler. But a node that has lost its witness would then destroy the later rounds of a ledger that was rolled back by accident.

**Test:** `test_an_erasure_reaches_the_files_of_rounds_that_were_given_up` in `tests/recovery/test_leftovers.py`.

**Cost:** After such an erasure, each node that has those files joins again once, and uploads that it was storing just then are repeated.
