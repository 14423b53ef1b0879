# A slow node keeps the uploads that it has begun to check

**Found by:** a model-run study of stragglers.

**How it showed:** One of six nodes lost two thirds of its core in a rush, and stayed `up`. The last receipt came at up to 2.9 times the median, in about half of the runs.
In the simulator, one of four nodes is left 22% of its core. The last receipt then comes at 48 to 75 s on four seeds, and otherwise at 17. At 22 s that node still has five to eight uploads, and its peers have none.

**Cause:** `_send_some_on` neither moved nor counted an upload whose first step had been checked.

**Fix:** A node that will need far longer than its peers [sends on any upload that waits for it](../late-uploads.md).

**Test:** `tests/simulation/test_stragglers.py` and `tests/flow/test_lateness.py`.
