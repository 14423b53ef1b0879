# A caller that read nothing was never dropped

**Found by:** a model-run test of what a node assumes of its libraries.

**How it showed:** 600 connections with no token each asked 40 times and read nothing. All were open after 147 s, at 1 MiB each.

**Cause:** Only streamed answers had a time limit, and the node answered each further request into its buffer.

**Fix:** Accepted sockets have `TCP_USER_TIMEOUT` of 60 s, so the kernel ends one whose bytes wait that long with none taken. A
connection's next request is not handled until the last answer has left the node. The simulator's sockets time out in the same
way.

A timer in the transport was the other option. It sees only whole writes end, so it could not tell [a slow
reader](slow-download-is-cut.md) from a stalled one without more native code. [A later fix](kernel-cuts-a-slow-download.md) found a way, and dropped the kernel's timer.

**Test:** `test_a_caller_that_reads_nothing_is_dropped_and_a_slow_one_is_not` in `tests/wire/test_transport.py`, and
`test_a_caller_that_reads_nothing_is_not_answered_further` in `tests/ops/test_answers.py`.
