# A cut matrix goes to one worker

## The problem

[The whole pilot](whole-pilot.md) spent 27 s in a merge of 67 CPU seconds, on a node of eight cores. Then a real site needed 7.2 s where its link needed 2.9.

We timed each call of the merge on its own thread, with four of the 8B model's layers and a node of eight cores. The machine was a shared Xeon, so these are single runs, and the counts say more than the seconds.

| Round 2 | Calls | Seconds in them | CPU s | Sleeps in a call |
|---|---|---|---|---|
| Stacking the uploads, on threads | 47 | 2.7 | 0.7 | 41 |
| A whole matrix, in a worker | 12 | 1.9 | 1.8 | 0 |
| The head of a cut matrix, on threads | 12 | 11.0 | 2.5 | 396 |
| Its tiles' means, which wait for that head's sums | 48 | 8.5 | 0.5 | 44 |
| Its tiles' spills and checks | 48 | 11.2 | 2.4 | 431 |

So it was [the same cause](fold.md#why-the-cores-were-idle) as for whole matrices. By samples, no line holds the interpreter's lock for long. A call lets go of it some hundred times, and each time waits for a sleeping core to wake.
A tile also waited until its head had been stored, recorded, read back and decoded.

## The options

| Option | Outcome |
|---|---|
| Each shard in a call of its own | Not built. The stacks of 57 MB would be copied five times, and the right factor's Gram matrix made five times |
| Native code for the check, so that it makes fewer calls | Not built. It would mend the tiles and leave the heads |
| **The head and all of the node's tiles in one call** | **The merge took 1.40 s in place of 3.54** |
| Sending the records, so that the worker stacks them too | Not built. It would save the copy, which is an eighth of the work, but every fold would have to sum again |

The tiles are then made against a head that is not yet recorded. That needs no new rule: a tile's result names its head, and the ledger takes it only if that head is the recorded one.
If another node's head comes first, the tiles are made again on threads, from the sums that the node still has unused. A node that has only tiles sends them together once their head is recorded.

The cost is that other nodes' tiles wait for a head about 0.2 s longer. A node uses threads as before if its sums are dense, or if its memory has no room for a call on half of its cores.

## Less work

One layer's deferred results, on one core, as the least of four runs:

| | CPU s |
|---|---|
| Before | 1.37 |
| **The left Gram matrix is the sum of the tiles' own, which they need anyway** | **1.19** |

What is left is flat: 28% for the check of promise 6, 20% for Gram matrices, 18% for coding the head and its patch, 8% for the update's factors and 6% for the singular vectors. Stacking adds 0.18 s a layer, and the copy to the worker as much.

**Sending only the used half of the stacks gained nothing:** 0.17 to 0.19 CPU s a layer either way, since cutting them out is a copy too.

**Little can be done before the close.** An upload may be summed once it is accepted, and the benchmark's sites all end within half a second, so the idle cores have nothing to sum.
Summing records of uploads that may yet be refused would take stacking and the stacks' own Gram matrices off the clock, which is about a quarter of the work, or 1.5 s of the whole pilot.
It would need a way to take an upload out of a sum again. Where sites end at different times, the stacking is already off the clock, so we did not build it.

## The site

Its 40 CPU seconds were those of making every weight anew. A site works its changes out [while it trains](fetching-ahead.md), but skipped each matrix whose last version had a spill, and a model's first round has one.
So round 2 was slow in every benchmark, and so was any round without a spill after one with. A wrong guess costs time off the clock if the changes are worked out, and on it if they are not. A site now skips a matrix only after two spills in a row.

| One layer, in round 2 | The site's CPU s on the clock |
|---|---|
| Before | 1.1 |
| Now, if its memory holds the changes | 0.2 |

Making the weights anew has no slack worth taking. By `perf`, the kernel has 31%, reading the base and the grid 19%, hashing them 17%, the heads 10%, fresh pages 8% and the copy into the model 6%.
A plain `pull` always does that work, so it gains only from the earlier publish.

[The whole pilot](whole-pilot.md#with-cut-matrices-in-workers) has the figures with all of these changes.

## Workers that are lost

A node waited 30 s for a silent worker, and never replaced one. It now looks at a silent worker's state four times a second, and ends one that is stopped.
The worker's CPU time would be a wider test, but workers also read from disks, and a slow disk is no reason to end one.

| A replacement | Outcome |
|---|---|
| Another fork of the node | By then it would inherit sockets, held locks and gigabytes of pages |
| A fork of a process that is kept for that | Whatever ends all workers ends that one too |
| **A new interpreter** | It takes about a second to start, and shares no memory with the node |

A new interpreter runs whatever is installed by then, so it refuses to work for a node of another release. Each place is filled at most once in 30 s, in case that no replacement can run.

## A worker gets the records

A trace of [the whole pilot](whole-pilot.md) and of the small one showed what was left. The node decoded and stacked each record on threads, where it mostly waited for the interpreter's lock, and then copied the stacks to a worker.
The stacks are float64 with room for 256 or 512 components, so that copy was 3 to 6 times the records' size, and the worker idled while it lasted.

The first table dismissed sending the records, since "every fold would have to sum again". That was a wrong guess. A sum can keep its records, and stack them when it is first used (`Accumulator.put_off`).
The worker's copy then stacks them on the clock, and the node's own does so in the fold. The results have the same bytes. Once a matrix has too many sites to stay stacked, the next upload stacks all that were put off.

| `benchmarks.goals pilot`, round 3, one run each on an idle VM | Stacks | Records |
|---|---|---|
| The node's threads add the uploads for | 3.3 s, with 0.7 CPU s | 0.9 s, with 0.1 CPU s |
| Its calls to workers last longer than their work by | 1.1 s | 0.4 s |
| Of six workers, as a rule so many work | 4 to 5 | 5 to 6 |
| Close to publish | 1.5 s | **1.3 s** |

That includes three smaller changes. Parcels gather all arrays of 32 KiB or more in one call, where a baseline's batches of 229 kB were copied four times under the lock.
A late stack has just the room that it needs, and a Gram matrix is put together in one pass. The last two took a layer of 24 sites from 2.2 to 1.7 CPU s, and one of 8 from 0.97 to 0.82, on a machine whose load changed in between.

**With 24 sites the cores still idled for a fifth of the merge, and the cause was memory.** Their 384 components are more than a job's first reservation holds as stacks, so every job began again and asked for room for dense sums, which it never made.
Only 8 of the 43 jobs then fitted at once, the uploads were read twice, and the waiting jobs kept the loop busy with asking. No worker had anything to do for the first 1.8 s after the close.

| Option | Outcome |
|---|---|
| A third size of reservation, for 512 stacked components | On paper it needs 19 GB where the node has 14, and each job still begins twice |
| That size from the start | Eight sites would wait for memory too |
| **A job that holds only records keeps its first reservation** | It may then use only workers. A shard that they cannot defer is summed again, with room for dense sums |

A job with a tile whose head is another node's takes the old way, since its wait for that head would hold up its second pass.
