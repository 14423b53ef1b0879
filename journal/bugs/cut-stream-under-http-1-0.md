# A cut log passed for a whole one behind nginx

**Found by:** a model-run test of links.

**How it showed:** Through a default nginx, with three nodes of five down, `curl --fail-with-body` of `/v1/log.jsonl` exited with 0 and gave none of 251 lines.

**Cause:** nginx speaks HTTP/1.0 to the node, where only a close ends an answer of unknown length. A failure closes too. `scores.csv` streamed in the same way.

**Fix:** `Call.stream` measures such an answer first, and states its length. A reset in place of the close was rejected, since a balancer on the way may turn it into a close.

**Test:** `tests/ops/test_streams.py`.

**Cost:** Under HTTP/1.0 an answer of over 8 MiB is made twice, and is cut visibly if its length changes in between.
