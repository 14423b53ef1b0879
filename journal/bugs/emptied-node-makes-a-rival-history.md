# An emptied node made a rolled-back ledger into a rival history

**Found by:** a model-run test of recovery.

**How it showed:** A node with an empty disk has no witness, so it joined a ledger that was rolled back. `recover` then saw two histories, and asked for `--from`.

**Cause:** A join is a write, and any write counted as something to lose.

**Fix:** The ledger is no rival if nodes have only joined it, and disowned blobs, since it parted from a history in which more happened. After an upload, a close or an admin's action the operator still chooses.
The emptied node does not count as a witness that nothing was lost.

**Test:** `test_a_rolled_back_ledger_that_an_emptied_node_has_joined_needs_no_choice` in `tests/recovery/test_telling.py`, and its limits in `test_choosing.py`.

**Cost:** None.
