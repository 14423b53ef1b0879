# Resumed uploads never ended at a slow node

**Found by:** a model-run test of overload.

**How it showed:** At a node that needed over 50 s to go through its stored starts, all pushes gave up. With more patience, four pushes made 178 resumes in 450 s, and none ended.

**Cause:** Each resume checked and wrote its whole start again, in silence. The site ended the try after 50 s, and the next began at the first byte.

**Fix:** The findings stay with the start, and the node answers within 40 s. See [the design](../resuming-in-place.md).

**Test:** The sweep in `tests/simulation/test_resuming_in_place.py`.

**Cost:** A resumed upload's earlier bytes are hashed once more before the commit.
