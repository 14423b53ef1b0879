# A dead node's failure hid what a live one had said

**Found by:** the work on witnesses.

**How it showed:** A lone node explained why it could not serve a call. The call's error said only that it could not connect to a spare.

**Cause:** A call that gave up named its last failure alone.

**Fix:** It first gives the last answer of any other node.

**Test:** `test_a_call_that_gives_up_tells_what_a_node_said_though_a_dead_one_was_tried_last` in `tests/client/test_links.py`.
