# The residual on a grid, and the head against the last one

## The problem

On a clinic's link of 100 Mbit/s, a full-size version of 535 MB took 43 s or more to fetch, and the cluster's own share of
the wait was a few seconds. The patch went from one bfloat16 base to the next, so it spent most of its bits on small weights,
whose last place is tiny, while the error in norm comes from the large ones. A start used 0.6 of the 1 unit that promise 6 allows.
The head went whole in every version.

## What each change gains

MB at full size, at the reference. Rows marked * are entropies of a random walk of 1e-5 on 2048 x 2048, from
`python -m journal.code.grid.gains contexts`. The others are real bytes, from `gains heads` and `benchmarks.codec`.

| The patch | Round 1 | Round 3 | Round 10 | Round 100 |
|---|---|---|---|---|
| 0.3.0, bfloat16 steps | 337 | | | 425 |
| A grid of 2.08 units, the widest that the promise allows* | 114 | 115 | 115 | 115 |
| The dither subtracted again, so 2.94 units* | 86 | 87 | 87 | 86 |
| That, with the dither as context* | 36 | 59 | 71 | 85 |
| That, with 7 rounds of history as context instead* | 86 | 70 | 62 | 59 |
| With both* | 36 | 47 | 53 | 58 |
| **Shipped**, which also carries the coarser head's error | 44 | 56 | 62 | 69 |

The two contexts cover each other. The dither says which edges lie near zero, and is spent once the residual has spread.
History says which entries sit on an edge now. A history of 2 gives 63 MB in round 100 and one of 31 gives 57, so 7, which
shares a byte with a small count, has nearly all of it. In 0.3.0 history saved 7% and was rejected. It saves 31% here because
moves are several times rarer, and most are the same entry going back and forth.

| The head's rounding error, round 6 | Patch | Head's patch | Sum | Whole head | Real: patch + head's patch | Real: whole head | Real: start's error |
|---|---|---|---|---|---|---|---|
| A quarter of what the head leaves, as in 0.3.0 | 52.8 | 53.5 | 106.3 | 120 | 0.08 + 13.45 | 24.7 | 0.33 |
| All of it | 76.9 | 27.2 | 104.1 | 91 | 0.09 + 10.93 | 22.1 | 0.34 |
| The cheapest, up to 1/16 of the update | 53.6 | 50.9 | 104.5 | 118 | 0.14 + 7.32 | 17.2 | 0.37 |
| **The cheapest, up to 1/8** | 60.3 | 37.4 | 97.7 | 103 | 0.20 + 5.82 | 14.9 | 0.42 |
| The cheapest, up to 1/4 | 61.8 | 36.1 | 97.9 | 101 | 0.31 + 4.48 | 13.0 | 0.47 |

"Real" replays round 20 of one layer of SmolLM2-135M, times 30, as [the earlier study](smaller-downloads.md) recorded it. Coding the
head against the last one saves 67 MB by itself, and tuning its rounding 9 more. No fixed share suits both columns: on wide matrices
the head's error costs patch, and on narrow ones the patch is nearly free. So the merger solves for the error at which the two
marginal costs meet. On narrow matrices that would round the head away, and the sites would train from noise, hence the cap. We took
1/8 and not 1/4: the error is of the order that an upload tolerance of 0.1 adds, and 1/4 gains nothing at full size.

In `examples.federate`, with eight real sites, versions 1 to 5 took 9.5, 8.2, 8.1, 8.1 and 8.2 MB, where 0.3.0 had recorded 20.3, 22.9, 23.9, 24.7 and 25.4.

## Subtracting the dither without disturbing a young model

Subtracting the dither halves the squared error, and so allows steps 1.41 times as wide. Its fault is full noise on weights that
have not moved: version 0 would be 0.85 units off. But the counts are the same either way, and both readings are unbiased. So the
merger measures both errors and names the smaller, and the switch costs no bytes. At the reference it comes soon after round 10.
A small residual, as in the real runs, keeps the plain reading for long. In the round of the switch a Learner copies the whole matrix.

## Steps that keep the promise for any weights

Steps fitted once to the original weights fail for a bias that starts at zero, and for weights that training shrinks. So the merger
measures units and error in every round, in two passes that take 50 ms together, and fits again when it must.

- **A row's size is the square of its mean root.** The RMS lets one huge weight coarsen its whole matrix, which the promise would allow
  and no model would survive. A geometric mean would collapse on a pruned matrix as soon as its zeros move. Scales gain no bytes: they are
  there so that small rows get small noise. Rows of under 32 entries get none, since their sizes were chance and overflowed the counts.
- **Our first fallback could break the promise.** When counts overflowed we sent the dense base alone. If the head then cancels that base, the
  start is a unit of the old weights off, thousands of the new. The remainder now goes on a grid of its own.
- **A float32 sum of the tail is itself a few units off** where the head is as large as the weights, as in a new classifier. Starts in
  float32 now sum it in float64.

## Starts of every rank

0.4.0 measured the grid's error and took the last rounding to add a sixth of the squared units. That is untrue in two ways. A few entries do not
average out: one entry's rounding alone can be 0.99 units. And a site of rank k rounds the weights less its part of the head, so once rounds had
halved a matrix four times, its frozen weights were 16 times the merged ones, and so were their units.

`tests/arithmetic/test_starts.py` draws histories of 8 rounds that add noise, shrink, erase and flip matrices of 1 to 25,500 entries, and
makes every start. They are far harsher than training. Of 5,850 histories with other seeds than the test's:

| With | Histories with a start over a unit off |
|---|---|
| No check of the starts | 3,532 |
| Finer steps, and else the head moved into the residual | 5 |
| The finest steps for a dense base's remainder, when sites have a finer dtype than the checkpoint | 1 |
| No head of over 8 times the weights | 0 |

For a matrix of many entries that check sampled 2,048 entries, in 4 to 5 ms, and was good to about six deviations. In 0.6.0
[every start was made](bugs/start-only-likely-within-a-unit.md), and now [a sound sample](sampled-starts.md) decides. No format changed, and a stored version stays as it is: its successor is checked like any other.

| Not built | Why |
|---|---|
| Bounding a unit by `eps` times the value | A weight's unit is between half of that and all of it, so every grid would have to be 7% finer |
| Sampling the rounding error itself | One large weight in the sample would stand for thousands, and cost a model its head |
| Putting the base's rounding error into the adapter | It has full rank |
| Dropping only the components that cancel | It would keep more of the head, in a case that training hardly reaches |

## Why `site_dtype` is off

A step is a few units in the last place, so each bit of the sites' dtype halves it. At the reference a patch takes 0.15 bits a weight
in bfloat16, 0.82 in float16 and 13 in float32 (`benchmarks/codec.py`). Serving every model in bfloat16 would be the cheapest, but a site
that trains in float32 would then start from weights that have lost 16 bits, and nobody asked it. So `model create` prints the cost and
names the option.

## Ways that were not built

These are estimates, not measurements.

| Way | Patch | Why not |
|---|---|---|
| Hysteresis: a count moves only once it is a whole step off | about 10 MB | Biased against the newest rounds. An unbiased count must move with a chance of at least the change over the step, and the fixed grid meets that bound. |
| A random sixth of the entries in each round, scaled up, with the error fed back | about 65 MB | No better than history, and a start would depend on the path. |
| The last rounding to nearest | 5% less | It drops a tail that is below half a unit. |
| One mix for both factors of the head | 1 to 2 MB less | The rounding of a weak row of `a`, times the strong columns of `b`, would swamp the prediction. |

## The coder

The general rANS took 2.5 ns an entry, or 42 ms a matrix, nearly all of it on entries that stay. Flags now have a binary coder whose
32 lanes compile to vector code, and only the moves go through the general one. We expected 12 ms and got 25: the time is spread over
the coder, the contexts, a scalar look-up of frequencies and the list of moves. Encoding the whole grid for newcomers costs the merger up to
250 ms after the close, and stores 1 to 5 MB where the dense base stored 34.

libFuzzer ran 199,850 cases in 10 minutes with the address and undefined-behaviour sanitizers, and found nothing.

## The steps as they are built

A step is about 3 units of the sites' dtype, which `site_dtype` sets. It is scaled by the size of the entry's row and column, from 1/16 to 8 times each,
and one huge weight does not widen it. Small matrices get finer steps.

The merger chooses new steps, and sends the grid whole, if the grid's squared error passes 0.8 of the squared units, or if the steps could be twice as wide.
If a count would need over 28 bits, the version gets a dense base of its own, and the grid holds the remainder.
