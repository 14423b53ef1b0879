# `recover` on a slow clock closed the open round

**Found by:** a model-run check of the clients' record.

**How it showed:** With the operator's clock half an hour behind, a round of 20 minutes closed as soon as the nodes started.

**Cause:** The recovery opened the round again by its own clock, and all the nodes compared theirs with that.

**Fix:** Nodes time such a round from when they first see it.

**Test:** `test_an_operators_slow_clock_closes_no_round` in `tests/recovery/test_one_machine.py`.

**Cost:** None.
