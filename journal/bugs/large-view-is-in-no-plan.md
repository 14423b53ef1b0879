# The view of a large ledger is in no plan

**Found by:** a model-run test of the system's limits.

**How it showed:** With 160,000 sites and a ledger of 74 MB, a node of 512 MiB had 770 just after a restart.

**Cause:** `PROCESS_BYTES` is a fixed 192 MiB for the process and its view, however large the ledger is.

**Open.** The view's size should come out of the plan, and sites that cannot fit should be refused. The test has 2,000 sites, on a node with a 256th of the memory.

**Test:** `test_a_node_has_room_for_its_view_of_the_ledger_or_refuses_more_sites` in `tests/simulation/test_open_memory.py`, which is expected to fail.
