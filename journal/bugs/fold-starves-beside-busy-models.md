# A fold never ended beside a busy model

**Found by:** four model-run tests, of folds, of overload, of a node's ceilings and of the documents' promises.

**How it showed.** A closed round waited for its model's fold for as long as a small model went on with quick rounds. In one run the fold was begun 99 times in 120 s.
In another it kept its sums, but never got room for its results. An erasure waited for it without a word, and `status` named no cause.

**Cause.** A fold was less urgent than any merge, even when a closed round or an admin waited for it. Three pieces of code each gave it a rank of their own, and nothing counted how often it had been cancelled.

**Fix.** [One queue](../one-queue.md), in which a fold has the urgency of whatever waits for it and gives way once. `status` says whose memory a round waits for.
An erasure also stops, with the cause, for a fold that fails and has stood still for 30 s.

**Test.** `tests/simulation/test_queues.py`, and the random models of `tests/rounds/test_queues.py`.

**Cost.** Another model's round may wait for one job of a fold.

The first form of the fix let an awaited fold keep its memory while a piece of its own version was out of reach, which would have shut other models out. We found that by reading.
`test_a_fold_that_cannot_end_gives_way_whoever_waits_for_it` shows it.
