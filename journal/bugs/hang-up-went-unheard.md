# Sites waited 50 s at a node that had hung up on them

**Found by:** a model-run test of slow machines.

**How it showed:** A throttled node shut its uploads' sockets down, so that their sites would go elsewhere. 15 of 120 stood still until their tries lapsed, and the round waited for them.

**Cause:** The node read and threw away what had come, so its close sent no reset, and the site's window stayed shut. The site did see the end of the stream, but asyncio reports that only after it has sent all that it holds.

**Fix:** The node asks for a reset. A site also aborts a connection that is closing with bytes unsent, which covers proxies that close in the same way.

**Test:** `test_a_site_leaves_a_node_that_has_hung_up_though_its_window_stays_shut` in `tests/client/test_links.py`, and `test_a_throttled_node_sends_its_sites_away_while_its_loop_stands_still` in `tests/store/test_admitting.py`.
