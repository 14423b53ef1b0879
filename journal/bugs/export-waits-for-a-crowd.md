# An export waited two minutes for a fold that had not begun

A fold gives way to the sites' downloads. That had been for 30 s, and became [up to 120 s](../evening-out.md#busy-nodes-that-count-as-down) for a large round.
But exports, audits, backups and erasures wait for the fold. In the simulator, beside downloads without end, each then took 120 s in place of 30. A rollback was not held up, since it closes the round.

No node knew that anybody was waiting. The node that such a request reaches now tells the others, and the fold then begins 30 s after the publish, as before.

| Option | Why not |
|---|---|
| Begin at once | Each backup that meets a publish would slow that round's downloads. |
| Take any admin's wait for the fold as the sign | The benchmark waits so in every round, only to time the fold. So the request says `urgent`. |
| A mark in the ledger | It needs a table, and a rule for restores. A node that misses the message only begins later. |

The test is `test_a_fold_gives_a_crowd_longer_only_while_no_admin_waits_for_it`.
