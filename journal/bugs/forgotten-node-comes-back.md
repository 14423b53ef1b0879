# A drained node that was forgotten while it ran came back as a full node

**Found by:** a model-run test of the operator's tools, by reading.

**How it showed:** The node exited, and a start a moment later, such as its unit makes, joined the cluster without the drain. It then took copies on a host that was about to be switched off.

**Cause:** Any start joins, and the unit restarts the node whatever its exit status.

**Fix:** A node that was removed exits with status 5, after which the shipped unit does not restart it. Status 3 would not do, since every refusal has it, also one that passes. Refusing to forget a live
node was weighed, but that works rightly where nothing restarts it.

**Test:** `test_a_node_that_is_forgotten_while_it_runs_is_not_restarted_by_its_unit` in `tests/ops/test_deployment.py`. It compares the status with the unit's text; systemd itself was not run.

**Cost:** Hosts need the new unit. A boot still starts a node whose unit is enabled.
