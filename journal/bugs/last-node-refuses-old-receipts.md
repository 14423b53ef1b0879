# A last node refused the receipts of published rounds

**Found by:** a model-run test of [the fix before it](receipts-and-tokens-without-a-second-witness.md), on real processes.

**How it showed:** With two nodes of three down, a site's search for an old receipt was told that it was not safe yet.

**Cause:** Any receipt that a search found waited for a second witness of the node's newest write.

**Fix:** One of a published round waits only as the news of a version does. A last node may still not answer a site with an upload in the open round, since it cannot know whether another node has had that seconded.

**Test:** `test_a_last_node_still_gives_the_receipts_of_published_rounds` in `tests/simulation/test_witnesses.py`.
