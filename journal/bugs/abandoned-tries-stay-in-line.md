# Abandoned tries stayed in the line of checks

Superseded by [resuming in place](../resuming-in-place.md), which bounds the whole request.

**How it showed:** On an overloaded node, tries were still waiting for a check a minute after their sites had left them. They kept their places in the window, and were then checked for nothing.

**Cause:** Only the wait for an upload's first check had a limit. The node cannot see that a site has left, since it reads nothing from a connection whose bytes wait for a check.

**Fix:** Every wait for a check now ends after 40 s, which is before a site gives up. The site is told that the node is busy, and the node keeps the start that it has written, so the next try goes on from there.

We did not end a try when a later one of the same upload begins. That one may go to another node, and two programs that send the same upload would end each other's tries.

**Test:** `tests/simulation/test_resuming.py` stops the line at an upload's second check. Without the fix, the first try is still in it when the site has its receipt.
