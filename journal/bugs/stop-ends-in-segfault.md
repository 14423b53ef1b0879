# A node that was stopped could end in a segmentation fault

**Found by** a model-run test with many nodes and little memory.

**How it showed.** After SIGTERM on a busy machine, 1 to 4 of 12 nodes died of SIGSEGV. Nothing was lost.

**Cause.** The two event loops beside the node's own ran on daemon threads that nobody stopped. Their timers fired from C while the interpreter was being torn down.

**Fix.** The node cancels their work and joins their threads before it exits.

**Test.** `test_no_event_loop_outlives_a_node_that_is_stopped` in `tests/ops/test_remembering.py`.

**Cost.** None.
