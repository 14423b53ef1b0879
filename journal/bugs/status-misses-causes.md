# Rounds could wait with no cause in `status`

**Found by:** a model's reading of every wait in the store and the merger, against the words of `status`.

**How it showed:** With every link between the nodes cut, no upload could be stored, and `status` said only "1 more upload".

**Cause:** Nodes told their troubles only for closed rounds, and `status` left out some facts that it had.

**Fix:** These are all the reasons found for which a round waits for the nodes. Those marked new were not named before.

| Reason | `status` says |
|---|---|
| The ledger has no quorum, is full, behind or damaged; a node cannot save its notes | the cluster's `problem` |
| Too few nodes are up, or the rest are draining or cannot write | "a storage quorum" |
| Disks are full, or cannot be written | those nodes |
| A disk hangs, on all or on one file, also in a sync or a rename (new) | those nodes |
| Nodes cannot reach each other (new while the round is open) | those nodes |
| Peers refuse every upload's copy, as with differing secrets (new) | the nodes and the error |
| An upload or a piece of a version has no live copy | what, and which nodes had it |
| The answering node cannot read the layout (new) | that |
| No node has the memory, or only a degraded one (new) | "more memory" |
| Other models' merges may hold the memory (new) | those models |
| The merge keeps failing | the nodes and the error |
| A result has lost its second copy (new) | "a second copy" |
| Publishing keeps failing (new for errors other than an outage) | the nodes and the error |
| The deadline has passed by one clock, and not by the nodes' count (new) | "check their clocks" |

**Test:** `tests/rounds/test_status.py` and `tests/simulation/test_causes.py`.

**Cost:** A node on which a sync, a rename or a removal has not returned for 60 s now steps aside, as for a read. A merge that is merely slow has no cause but its count of matrices.
