# In a crowd, a site's poll was silent for longer than the manual promised

**Found by:** a model's reading of the manual against itself.

**How it showed:** The manual says that a proxy's idle limit of over 20 s does no harm. A client that was asked for polls of 50 s made them. Through
such a proxy each would be cut, and repeated at the same length. That takes over 2,000 waiting sites at one node, and was shown only with a stand-in for the node.

**Cause:** The client took the node's `poll_s` as it came, and that grows with the crowd.

**Fix:** It polls for 20 s at most. A client of plain HTTP may still ask for 50.

**Test:** `test_a_site_polls_for_as_long_as_a_crowded_node_would_like_and_a_proxy_must_allow` in `tests/client/test_crowds.py`.

**Cost:** Past 2,000 waiting sites at one node, polls grow with the crowd again: 250 a second at 5,000, where they were 100. In return such a site leaves
a paused node after 23 s, where it took 53.
