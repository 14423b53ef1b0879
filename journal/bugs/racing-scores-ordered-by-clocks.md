# Two scores of a site that raced at two nodes were ordered by clocks

**Found by:** a model-run test of [the check for overtaken scores](scores-with-one-turn.md).

**How it showed:** A node with a fast clock checked a score, and stood still before its write. The site corrected the score at another node. Both landed under one turn, and the first counted.

**Cause:** The check rested on the node's view, and the write had no guard.

**Fix:** Each score writes a key of its site, `scored/MODEL/NUMBER`, and is guarded by it. A score that loses is checked again, and is refused only if it would change the other's values.

| Option | Verdict |
|---|---|
| Guard all of a version's rows | Tried earlier: a third of 99 sites lost their race. It also misses a row that has moved into a volume |
| Take the second score back after its write | A node that dies in between leaves both. Not built |
| A key for each site | Taken. Only a site's own scores race |

**Test:** the first in `tests/faults/test_racing_scores.py`, and `test_only_one_of_them_lands_though_the_second_node_has_not_seen_the_first` in `tests/rounds/test_scores.py`.

**Cost:** One small key for each site that scores, and batches of 100 scores where there were 256. Three passes of 10,000 scores at three nodes took 6.6 to 7.7 s each, with 900 under way at once. No backup needs the keys. `test_a_crowds_scores_share_a_few_writes` counts keys, and now allows for these.
