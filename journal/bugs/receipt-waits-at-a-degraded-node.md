# A receipt waited for the disk of a node that had stepped aside

**Found by:** a model-run benchmark with one disk at a tenth of its speed.

**How it showed:** In two of six rounds the last site had its receipt 3 s after the round was published, and 7 s after the last upload was accepted.

**Cause:** A node waits up to two minutes for its own witness before it gives a receipt, or 2 s if it is degraded. It chose between those once, at the start of the wait. The simulator shows this; the benchmark's rounds were not traced.

**Fix:** It looks again every 2 s. The site then asks another node for its receipt.

**Test:** `test_a_receipt_does_not_wait_for_the_disk_of_a_node_that_has_stepped_aside_since` in `tests/simulation/test_stragglers.py`.
