# A node that stepped aside had all inherited sums begun again

**Found by:** the storm test, after an answer had gained a field. Its survivors' loops were 0.52 and 0.73 busy, against a limit of 0.5.

**How it showed:** With a third of the nodes dead, a survivor stepped aside as slow. Nearly every inherited shard then changed its owner, and its sum began again from the first upload.

**Cause:** The shards of dead and of slow nodes were dealt again together, so one more of them shifted all the rest. The new field only changed which seeds had a node step aside.
We first suspected that day's changes to spare copies and to stepping aside. A bisection cleared both, and a trace of the jobs showed the restarts.

**Fix:** The dead nodes' shards are dealt to all live nodes, and then those of the nodes that stand aside.

| Busy share, seeds 0 to 7 | |
|---|---|
| 0.7.0 | 0.33, 0.48, 0.34, 0.33, 0.49, 0.37, 0.40, 0.42 |
| Before the fix | 0.52, 0.73, 0.33, 0.34, 0.36, 0.34, 0.34, 0.36 |
| With it | 0.39, 0.40, 0.34, 0.34, 0.43, 0.35, 0.53, 0.40 |

The test has seeds 0 to 2, and is unchanged. Seed 6 was over its limit [for another cause](waiting-merge-keeps-its-node-busy.md). Leases that end one after another still deal the orphans again each time.

**Test:** `test_a_node_that_steps_aside_in_an_outage_moves_only_its_own_shards` in `tests/rounds/test_shard_assignment.py`, and the storm test.

**Cost:** None known. Nodes of two releases can disagree on such a deal, which only costs time.
