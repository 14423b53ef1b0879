# One rule for slow mergers

## The problem

Four things could move a matrix: a lapsed lease, a node that [stepped aside](slow-nodes.md), an heir that [covered](covering.md) a lagging sum, and helpers for a round with no new result.
Each had its own bound. None saw a node that kept up with its sums and was then slow to finish, which added 4.5 to 5.2 s in the simulator.

## The rule

A shard's way leads past each upload and then to its result. It trails by the time since the watching node passed the same point, and an idle node repeats what trails furthest.
Making the result one more point on that way is what joins covering and helping. A sum whose first owner has come back is a repeat like any other.

Seconds added to a simulated round, on seed 0 (`python -m journal.code.slow_mergers none repeats fitness leases`). The last three columns are of one commit, with a wait of 3 s after the close.
The first is from before shards, and much else changed in between.

| Fault | The four mechanisms | Repeats, and dealing to fit nodes | No repeats | Only repeats |
|---|---|---|---|---|
| A quarter of the cores, 100 sites | 4.5 | 3.9 | 6.6 | 3.9 |
| 150 sites | 5.2 | 4.4 | 7.4 | 4.4 |
| 200 sites | 2.4 | 4.3 | 7.9 | 4.3 |
| A tenth of the link | 1.9 | 3.0 | 2.8 | 3.0 |
| A tenth of the cores | 0.9 | 1.8 | 1.9 | 5.0 |
| Throttled | 1.3 | 2.9 | 2.8 | 5.8 |
| A slow disk | 3.1 | 4.2 | 3.7 | 6.2 |
| Paused at the close | 6.8 | 5.4 | 5.7 | 5.4 |
| Lost at the close | 6.4 | 5.7 | 5.7 | 5.7 |
| A tenth of everything, from the start | 1.6 | 3.0 | 3.0 | 3.8 |
| The same, from the close | 1.9 | 2.5 | 2.5 | 5.2 |

We did not trace the second or so that the slow faults gained. One likely cause is that a simulated node, whose matrices are scaled down, now has memory to finish three at once and not four.

We had meant repeats to replace everything, and the last column shows that they could. But a degraded node then costs up to 3 s more, and a node that is down for a day would have to be
found out again in every round. The ledger already knows of both, and a node must judge its own fitness anyway for the sake of uploads. So shards are dealt to the fit nodes, and everything else is a repeat.

## When to begin

Covering began after the close even while the heir was finishing its own matrices. Waiting until it is idle lost time at 200 sites, and broke that test's limit of 4 s. An idle node has nothing to lose,
so the wait went from 3 s to 1.5. The three starved cases then added 1.2 to 1.7 s on three seeds.

The first version also dropped the estimate of what a repeat costs, on the guess that idle cores are free. The holders' links are not. At the national size a tile's records are 0.8 GB (computed), and
nodes that end two seconds before the rest would each begin up to twenty repeats that cannot win, while the others are copying their results. We saw this on paper, and did not run it.
A node now begins no more than it could have summed in the time by which the shards trail, going by its own sums.

Three cases must not count as trailing:

- A shard that was just inherited starts from nothing. Its time runs from the new deal, or its next heir would repeat it at once.
- A tile that is summed and waits for its head is not behind. The head is.
- While an input has no live holder, nobody would get further.

A node whose own tiles wait for a head counts as idle, or nobody would be left to repeat that head. For the same reason heads do not count towards the bound on repeated tiles.

## Tests that were carried over

`tests/simulation/test_flow.py` is unchanged. Its switches `cover` and `takeover` now turn off the one rule.

| Before | Now |
|---|---|
| `tests/flow/test_covering.py`, and the test of `MergeWatch` | `tests/flow/test_repeating.py` |
| The four tests of owners and heirs in `test_placement.py` | `tests/rounds/test_shard_assignment.py`, with the same limits |
| The patches `one_merger` and `publish_past_a_stuck_matrix` | The same faults, through `Dealer.hand` |
| `test_an_approval_waits_only_for_a_quorum` | The same cut and limit, timed from the end of the merge. The new deal sends a result's copy across the cut, which takes a second. |
| `test_heirs_stop_asking_about_sums_that_wait_for_a_lost_upload` | It counts questions as they are sent, also those that never arrive. The cut nodes do not report themselves, since nobody would then ask at all. |
| `test_nodes_fetch_the_results_that_are_there_while_the_round_waits_for_one` | Repeats are off, or the round would not wait. |
