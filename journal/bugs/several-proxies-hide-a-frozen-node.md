# With several proxies' URLs, a push sat on a frozen node

**Found by:** a model's review of [the fix for one URL](push-sits-on-frozen-node.md).

**How it showed:** A node froze while it took an upload through nginx. A site with two URLs waited out its whole limit on silence, which is 50 s.

**Cause:** Only a client with one URL asked a node for its name, so only that one knew that it was behind a proxy.

**Fix:** The first answered request at each URL asks for the name, and the client notes whether that URL is a proxy's. An upload that stands still at a URL not yet known asks then.

**Test:** `test_a_push_through_a_proxy_leaves_a_node_that_freezes[nginx by two URLs]` in `tests/ops/test_long_transfers.py`. It takes 8 s.

**Cost:** One header in each URL's first answer. Nodes that are listed under other names than their own count as proxies, with the cost that the earlier entry gives.
