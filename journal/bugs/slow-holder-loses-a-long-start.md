# An upload began again from nothing because its start lay on slow nodes

**Found by:** a model-run benchmark of ten national layers on 16 servers.

**How it showed:** A node stepped aside at 54 s. Two of its uploads, whose links need 85 s, ended at 149 s, and held the close for 38 s after all others.

**Cause:** A resume asked no degraded node for its start, and gave each other node 2 s to answer. That is right for a start that takes a second to send again. The records do not show why the second holders did not count; the simulator loses the start if that node is degraded or answers late.

**Fix:** A resume says for how long its site has been sending. If the missing bytes would take over 10 s again, the node asks degraded and silent holders too, for a quarter of that time and at most 15 s.

**Cost:** That wait is lost if a holder keeps its lease and never answers. Sites of 0.10.1 do not send the time, and resume as before.

**Test:** `test_a_start_that_took_a_minute_to_send_is_fetched_from_a_slow_node` in `tests/simulation/test_stragglers.py`.
