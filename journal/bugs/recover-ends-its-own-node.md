# `recover --config` ended the node beside it

**Found by:** a model-run search for the causes of unsteady tests.

**How it showed:** On a host whose node was running, the node exited with "another node is already using" its folder, and the command blamed
its `node.toml`.

**Cause:** The command tried the folder's lock each time it asked a node, to tell whether it was stopped. A node lets go of that lock while
it starts afresh on the new ledger.

**Fix:** A node that was found running is asked only over HTTP, until the command itself has stopped it.

**Test:** `test_a_recovery_with_the_settings_of_a_running_node_leaves_it_running` in `tests/recovery/test_several_hosts.py`.

**Cost:** None.
