# A slow node keeps the uploads that it has begun to check

**Found by:** a model-run study of stragglers.

**How it showed:** One of six nodes lost two thirds of its core in a rush, and stayed `up`. The last receipt came at up to 2.9 times the median, in about half of the runs.
In the simulator, one of four nodes is left 22% of its core. The last receipt then comes at 48 to 75 s on four seeds, and otherwise at 17. At 22 s that node still has five to eight uploads, and its peers have none.

**Cause:** `_send_some_on` neither moves nor counts an upload whose first step has been checked.

**Open.** A trial rule sent on each upload that had waited far longer than those at the peers. On real nodes it cut the ratio from 1.8 to 1.2. But in the simulator, on 0.10.1, it did no better than the present code in four scenes with a slow node, and much worse in two of them, so it needs more work.
A node that is left 8% does step aside, and on three of the four seeds the last receipt still came after 50 s. That is not traced.

**Test:** `test_the_uploads_of_a_node_that_is_not_slow_enough_to_step_aside_move_to_idle_ones` in `tests/simulation/test_open_stragglers.py`, which is expected to fail.
