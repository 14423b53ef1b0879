# A connection that sends one byte keeps its place for 15 s

**Found by:** the work on [a full node](../full-node.md), which left it open.

**How it showed:** Connections with no token that send a few bytes and stop keep a crowded node's callers out, for 15 s at a time.

**Cause:** `Strangers` asks only whether a connection has sent anything. One byte earns the time that a whole handshake may need in a crowd.

**Open.** A rule would have to tell a caller that the node keeps waiting from one that keeps the node waiting. The test is of the rule alone, on a clock of its own.

**Test:** `test_a_connection_that_sent_one_byte_gives_way_about_as_soon_as_a_silent_one` in `tests/wire/test_open_strangers.py`, which is expected to fail.
