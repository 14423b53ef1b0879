# All nodes froze at the close of a round with many experts

**Found by:** a model-run test of crowds, as a lead.

**How it showed:** With 12,288 matrices, and 1,346 sites that each changed nine tenths of them, three nodes answered nothing for 13 to 15 s.

**Cause:** `exposure.find` ranked the sites of every matrix anew, on the event loop. Alone, it takes 18 CPU seconds for that round.

**Fix:** The sites are ranked once. Operations on their masks then give the matrices in which each stands alone at the top, and only the first of those is put into words.
A thread was the other way, but would have held the interpreter as long, and the publish needs the answer.

**Test:** `test_many_experts_do_not_freeze_a_node_at_the_close` in `tests/rounds/test_exposure.py`. The test before it compares 500 random rounds with a look at every matrix. The cluster's run was not repeated.

**Cost:** None.
