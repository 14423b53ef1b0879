# One queue for all that waits on a node

## The problem

A node had four kinds of queue, and each had its own order.

| Queue | Its order | What starved |
|---|---|---|
| `Budget` | Priority across all models, then the party that held least | A fold, at a priority of -1, behind any merge. A claim larger than the budget, while anyone used the spare. A small model's upload. |
| `SumMemory` | None. Whatever fitted took what was free. | A large job among small ones, and a small job behind a large model's whole merge. A fold was cancelled at each close of another model. |
| `Line` | The largest first | A small model's upload |
| `PieceCache` | None | A large piece among small ones |

Model-run tests found seven scenes, none with a fault: [folds](bugs/fold-starves-beside-busy-models.md), [closed rounds](bugs/closed-round-never-gets-its-memory.md) and [uploads](bugs/small-model-waits-for-a-rush.md).

## The design

`flow/queueing.py` has the only order. `Budget` lends by it, `SumMemory` is a `Budget` whose holders can be recalled, `PieceCache` takes its room from a `Budget`, and `Line` is a `Queue`.

- **Urgency is asked at each turn, and is not a number fixed on joining.** A round may close while its fold is in line. One function gives a fold's urgency for memory, results, writes and cores.
- **A priority orders only one model's work.** Between models the one that holds least goes first, and then they take turns. With turns by arrival, twelve jobs that each need all the memory would still come before a small model that joined later.
- **The spare is counted apart.** A claim larger than the budget needs it empty, and small models kept the spare in use for ever.
- **Work that nobody waits for is passed 16 times at most.** A fold that holds memory for results may wait for a core, and another model's closed round for that memory. Turns are counted, so the queue needs no clock.
- **Work gives way to another model once.** `Work` in `reserving.py` has the rule.

## What we weighed

None of these was built. Each fails in a case that we worked out by reasoning.

| Option | Why not |
|---|---|
| Only raise a fold's urgency for the sums | It would still starve on the memory for results. |
| Let whatever has waited for some seconds go first | All of a large model's jobs grow old together, and pass a small model together. [Uploads](last-uploads.md) do the same. |
| Keep room for every first in line | An open round's job may wait for hours behind other open rounds, and would keep out smaller ones that fit. So room for sums is kept only for work that ends by itself. |
| Bound the passing for sums too | An overdue fold would be first in line, but could not take the room of tiles that wait for a head. The head's job would be behind it: a deadlock. |
| Count all that a model holds against it | A closed round's job holds its sums while it waits for the fold. The fold would then be behind every busy model that holds nothing. Only sums that will end count. |
| Let an open round keep its memory once it has given way | Closed rounds would wait for it for hours. It waits for its own close instead. |
| Keep repeats less urgent than a closed round's own jobs | The round waits for them as well, and a busy neighbour would cancel them without end. They now only go after their model's own jobs. |

## Its cost

CPU time for one claim with its wait and its return, in microseconds, on asyncio's own loop. The budget has four places. The two releases ran in turn, twice each, on a busy machine.

| Case | 0.10.1 | Now |
|---|---|---|
| Nobody waits | 4.1, 3.4 | 3.5, 5.2 |
| 20 claims of one model | 14, 15 | 15, 24 |
| 5,000 claims of one model | 20, 19 | 16, 23 |
| 100 claims of 10 models | 25, 17 | 12, 18 |
| 400 claims of 200 models | 188, 193 | 81, 111 |
| 20 jobs that wait for the memory for sums | 151, 234 | 66, 97 |
| 1,000 such jobs | 7,377, 10,389 | 436, 457 |

A closed round's job that keeps failing keeps its memory. If a large job of another model is first in line meanwhile, smaller ones behind it wait too, unless they fit the spare.

Finding the first takes a step for each model that waits, or for sums a step for each job. A heap would need to be told when an urgency changes, and nothing tells it.

`exactmerge bench --preset small --nodes 3 --rounds 3` shows no cost. The releases ran in turn, on a machine with over twice as much work as cores. `pilot` has not been timed.

| Measure | 0.10.1 | Now |
|---|---|---|
| The nodes' CPU seconds in the last round | 5.0, 4.7, 5.2 | 4.8, 4.8, 4.6 |
| Turnaround p99, in seconds | 1.48, 1.34, 1.60 | 1.25, 1.49, 1.52 |

Three things can now take longer.

- An open round whose sums another model has taken makes them after its close. Before, it began again within 10 s, and might catch up.
- Room that is kept for a large job stands idle until enough is free.
- A fold gets one turn in 17 on the cores while sums keep them busy, where it got none.

## Tests

`tests/rounds/test_queues.py` runs random models on a node's real budgets in virtual time, with open rounds, tiles, folds and caches. Each closed round has a bound, and no work gives way twice.
`tests/simulation/test_queues.py` runs the real jobs beside busy neighbours.
