# Who stands behind a version, and looking at it before the sites do

## The problem

With `min_sites` at 1, a site that sent nothing recovered another's update from the next version, with a cosine above 0.99. At 3
it still did, for a module that one site alone trained. One claim of 10^12 examples erased a matrix against nine honest sites.
And a site with bad labels could only be answered by discarding the whole round.

## Decisions

| Question | Chosen | Why not the other way |
|---|---|---|
| Which sites count for a matrix? | Those whose factors moved | Counting records would let a site that pulled every target and trained one pass as cover. |
| When are the rules checked? | At the close and again at the publish | A close that is guarded against every new upload may never land while 2,000 arrive. It is so guarded only in rounds of under 100, where one late upload can matter and few can come. |
| An exclusion that leaves too few | Takes effect, and blocks the publish | Refusing it would let the bad upload win, in a round with no hold. |
| The median of an even count | The lower middle claim | With the mean of the two, no claim between two sites could ever be 100 times the median. |
| Approval | Is the publish itself, from a manifest that is already stored | A flag for a merger to act on would leave a moment in which an exclusion could follow a confirmed approval. |
| Where metrics travel | A header | In the cover, a repeat with another loss would be another upload. In the URL, proxies would log them. |
| What is flagged | The norm, and also any loss | Adam's steps are about as long whatever the labels, so the norm alone misses the case that prompted this. |

## On real training

Six sites of ranks 4, 8 and 16 ran `exactmerge train` on SmolLM2-135M for ten rounds, with the rate and steps from `settings`. In
the last, under `hold`, half of one site's words were replaced at random. Its update's norm was 3.06, where the other site of its
rank had 3.73, so no test on norms would have found it. Its loss was 6.38 against a median of 3.81, and that flagged it: at 1.68
times, a threshold of 2 would have missed it too. After the steps in the manual, the audit's own float64 mean of the other five
differed from the version by at most 1.3e-7 of the update.

## The cost of the norms

Every upload is measured as it arrives, so that the report is there for any kept round without anyone having asked in time. CPU
time in ms for one matrix of 4096 x 4096 in float32, on one core of a busy 32-core EPYC:

| Rank | 4 | 8 | 16 | 32 | 64 | Of the merge |
|---|---|---|---|---|---|---|
| Adding it to the merge | 0.99 | 1.9 | 4.4 | 7.5 | 16.7 | |
| The norm in float64, with numpy | 0.32 | 0.49 | 0.84 | 2.1 | 7.1 | 34% |
| In float32, with numpy | 0.19 | 0.32 | 0.64 | 1.6 | 3.8 | 21% |
| **In float32, native, upper triangles only** | 0.07 | 0.14 | 0.14 | 0.36 | 1.3 | 6% |

From counting operations I had guessed 4% for numpy; conversions and transposes were most of it. Asking whether each matrix had
moved cost another 16% until it stopped at the first rows that differ. On a clinic's link a record of rank 64 takes 0.8 s to arrive, so
only the last record's 1.3 ms is on the way of a round.

In a rush of 200 sites with 4 such matrices on three local nodes, eight rounds each way, turnaround p99 averaged 4.76 s with the
norms and 4.73 s with them cut out, and the nodes' CPU time 17.1 s and 17.0 s. Single rounds ran from 3.8 to 5.6 s on a machine with a
load above 50, so that cannot show a difference of 2%. By the table, the norms are 0.3 s of those 17, or 2%.

Not built: measuring only when a report is asked for, which costs a round nothing but reads and decodes every upload again, and
fails once they are deleted; and an estimate from random probes, about 1% of the merge, which is good to a few percent only.

The first float64 fallback used the same differences against the head as the fast path. A test that stretched A by 10^12 and
shrank B to match got a norm of 0, which would have hidden any update. It now takes the form that the merge uses.
