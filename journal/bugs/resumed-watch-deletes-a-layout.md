# After a resumed watch, every node deleted a new model's layout

**Found by:** a model-run review of [resumed watches](../resumed-watches.md), and then in the simulator.

**How it showed:** A model's first write landed, and the ledger lost its quorum for ten minutes before any watch had told of it. Afterwards the ledger named the layout, and all three copies were gone.

**Cause:** A blob of no known model is deleted after ten minutes. The sweep rests while the watch is broken, and a node used to come back with a fresh read. Now it comes back with the view that it had, which catches up a moment later.

**Fix:** The sweep syncs before it deletes an orphan, which also covers a watch that is merely slow. Other deletions rest on a fact that the view has, or follow a write of their own, so an old view only delays them.

**Test:** `test_a_resumed_watch_does_not_make_a_new_models_layout_an_orphan` in `tests/simulation/test_old_views.py`.
