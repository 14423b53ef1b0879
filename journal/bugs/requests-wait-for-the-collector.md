# A node's memory grew with every round of a large fleet

**Found by:** a model-run test of crowds, as a lead.

**How it showed:** A node with 6,229 scoring sites grew from 233 to 644 MiB in 45 rounds.

**Cause:** A count of the node's objects after eight rounds showed 17,087 finished requests, each with its connection. A request and the check of its token referred to each other,
and so did a function that looks at the token during a download. Only the garbage collector frees such a cycle. In a crowd, requests live long enough to reach its oldest generation,
which a node collects once in 20 million allocations.

**Fix:** Neither is a cycle now. The node has 228 MiB in round 4 and 230 in round 16, where it had 270 in round 4 and 354 in round 10.
More frequent collections would only have bounded the growth, and each stops the node.

**Test:** `tests/simulation/test_garbage.py`.

**Cost:** None.
