# Does it train well over hundreds of rounds?

## The problem

[The comparison of methods](training-comparison.md) had six rounds, at a rate that was unstable for the largest rank, and its seeds
overlapped. Three doubts stood behind it. The grid and the rounded uploads add noise. The head keeps A's rows at length 1, so a step in A
grows with the head, and with synthetic sites the residual had grown several hundred times in 20 rounds. And at one scale for all, equal
training gave updates of norm 1.0, 1.7 and 3.2 at ranks 4, 16 and 64, so rank was a hidden weight.

## The set-up

SmolLM2-135M took 4 minutes a round on a core, so 200 rounds of 32 sites were out of reach. The made-up notes would also have been learnt by
heart long before. A byte model of 0.84 million weights on the standard library's source takes 5 s a round, and never runs out of text.
Its width of 192 is only three times the largest rank, so the head holds more of each update than it would at 4,096.

Rates, by the loss after 30 rounds on seed 0:

| Method | 1e-3 | 2e-3 | 5e-3 | 1.2e-2 |
|---|---|---|---|---|
| exactmerge, scale 2 | 2.216 | **2.167** | 2.243 | 3.000 |
| Scale 8 / sqrt(rank) | 2.212 | **2.161** | 2.177 | 2.771 |
| Factors of equal size | 2.246 | **2.181** | 2.224 | 2.909 |
| Fresh adapters | 2.289 | **2.228** | 2.263 | |
| Tail dropped | 2.290 | **2.235** | 2.318 | |
| Padded averaging | | 2.267 | **2.214** | 2.711 |

These ran before the grid. Padded averaging wants a higher rate, as it shrinks the high ranks. At the others' rate it would have come last,
and tuned it comes second.

## Rank as a hidden weight: mended for the high ranks

| Scale | Seed 1 | Seed 2 | Seed 3 | Seed 0 at 5e-3 |
|---|---|---|---|---|
| 2 at every rank | 2.1619 | 2.1559 | 2.1695 | 2.243 |
| 8 / sqrt(rank) | 2.1528 | 2.1501 | 2.1550 | 2.177 |
| That, down to a power of two | 2.1585 | 2.1537 | 2.1599 | |
| That, and at most 2 (shipped) | 2.1622 | 2.1589 | 2.1667 | 2.174 |

At the best rate the harm is 0.009 at most. Where the rate is too high it is 0.07, since the sites of high rank go unstable first, and few
users tune a rate. The unrounded scale is best, but dividing the head by it rounds the start, and a cast to bfloat16 then changes the weights.

We first shipped the third row, which gives rank 4 a scale of 4. That doubled what a rank-4 script of the last release sent, and one such script
was then refused for `max_update`. So no rank's scale rises. That gives up the small gain at the best rate, and keeps the large one.

## Growth of the step in A: no harm found

We expected factors of equal size to win over a long run. They lost on every seed at 30 rounds (2.171 against 2.162), and at each point that we
looked at in the long run:

| Round | 30 | 100 | 150 | 200 |
|---|---|---|---|---|
| Rows of length 1 (kept) | 2.324 | 2.173 | 2.124 | 2.090 |
| Equal size, from a column norm of 0.25 up | 2.361 | 2.197 | 2.146 | 2.110 |

They also cost 8% more upload, since they are further from the start that an upload is coded against. The download, which follows the residual,
grew by 7% from round 10 to round 200. The synthetic growth came from sites that move at random and never converge.
Equal factors bear a high rate a little better, and their best rate may lie between the two that we tried.

## The grid and the rounding: no harm found

Exact starts ended at 2.163 (2.158 to 2.170), the grid at 2.162 (2.156 to 2.170), and the grid with uploads within 0.1 at 2.162 (2.159 to 2.167).
After 200 rounds, rounded uploads were 0.0001 behind. Their weights were 0.7% of the summed updates away from the unrounded mean, since the
errors of sites and rounds are independent.
