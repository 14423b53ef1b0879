Superseded by [named histories](../named-history.md). `exactmerge recover` has replaced `--accept-ledger`.

# An accepted ledger did not resume its model, if it was the nodes' second

**Found by:** a model-run test of the operator's tools, on the fix of [a late node](late-node-undoes-rounds.md).

**How it showed:** The nodes had once taken up an empty ledger, and had not restarted since. A copy of that ledger was accepted, more than
`keep_versions` behind. The model stayed at the copy's version, whose files were gone, though the newest was whole on the disks.

**Cause:** A note lists a node's starts in pairs, so its only start in a ledger was in none. The pairs of the lost ledger covered that
revision and ruled the start out, and so the copy's own uploads passed for ones after the recovery.

**Fix:** A sole start is paired with itself.

**Test:** `test_nor_do_those_that_a_node_noted_before_it_took_up_an_empty_ledger` in `tests/rounds/test_resuming.py`.

**Cost:** None.
