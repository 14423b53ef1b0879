# A site stayed on a node that the balancer had marked down

**Found by:** a model-run test of pull and push.

**How it showed:** A node was cut off from the ledger, and haproxy stopped sending it connections. A waiting site was still asking
it 75 s after the version was published.

**Cause:** A 503 left the connection open, so each repeat used it again, and a balancer in TCP mode chooses only for new
connections.

**Fix:** A node closes the connection with every 503 but `resume`. That serves every client and every proxy's pool. Having haproxy
cut its sessions was the other option, and would also cut uploads that can still finish.

**Test:** `test_a_node_that_cannot_serve_ends_the_connection` in `tests/ops/test_answers.py`.

**Cost:** A handshake for each repeat after a 503.
