# A push sat on a frozen node behind haproxy

**Found by:** a model-run test of links.

**How it showed:** A node froze while it took an upload through the shipped haproxy. With 4 s left to go, the push ended after 55 s.

**Cause:** The probe is a new connection, which the balancer gave to a sound node. The client did not know which node had its upload.

**Fix:** A node that is reached under another name gives its own in its `100 Continue`. While the upload stands still, the client asks whether the cluster calls that node down. The push now ends after 7 s.
A read behind a balancer moves to a new connection after its first 2.5 s of silence, as it does among several URLs. [Why not in haproxy](../proxies.md#a-frozen-node-behind-a-balancer).

nginx hides that name. Behind it, an upload that stands still is resumed if any node has just failed. The test then takes 11 s, as with haproxy.

**Test:** `test_a_push_through_a_proxy_leaves_a_node_that_freezes` and the one after it, in `tests/ops/test_long_transfers.py`.
At first it froze the node that had received the most, which could be the one that took the copy. Now each node has a relay that only the balancer uses.

**Cost:** One more small request with each probe of such an upload. A read that takes a node over 2.5 s is made twice.
For 20 s after a client hears of a failure, an upload that stands still at an unnamed node is resumed though that node may be sound. It loses its place in the queue.
