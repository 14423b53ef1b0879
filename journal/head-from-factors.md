# The next head without a dense sum

## The problem

The tiles of a large matrix may be summed on several nodes, and all of them need the same next head. Any head is exact, since the
residual is taken against it. But what a head leaves goes into the patch, and downloads are half of a national round: 1% of their
bytes is 0.7 s. The dense SVD also took 12 to 14 ns a weight, where all of finishing has a floor of about 20.

With up to 512 components the question does not arise. The sites [stay stacked](sums-by-tiles.md), and the same SVD runs on their factors.

## Candidates

A component of a site is `(HB + dB)(HA + dA)`. The terms that are linear in the changes are summed anyway. The candidates differ in what they
know of the sum of `dB dA`. They are in [code/heads/candidates.py](code/heads/candidates.py).

| Candidate | What it knows | Multiplications for each uploaded value |
|---|---|---|
| Dense | All of it. This is 0.6.0's head. | none, but 216 for each weight after the close |
| Linear | Nothing | none |
| Heaviest | The 128 largest components | none |
| Means | For each component of the head, the product of the mean `dB` and the mean `dA` | 1 |
| Tangent | The heaviest, and the rest projected onto the old head's rows and columns | 128 in float32, about 9% of the integer products on AVX2 |
| Sketched | A two-sided random sketch of widths 96 and 192 | 144 |

## Method

- **Trained:** 64 sites of ranks 4 to 64 and log-normal weights train the last layer of SmolLM2-135M-Instruct, each on one module of Python's library,
  for 6 steps of 96 tokens a round. Three matrices are replayed through each candidate, every round from the recorded head. Rounds 2 to 10 are averaged, and 2 to 3 with fresh adapters.
- **Benchmark:** 1,000 of its sites on 2048 x 2048, with and without five that hold a third of the weight. Each candidate goes on from its own heads for 20 rounds.

The real coders give the bits of a weight and of a head's value. The table scales those to the MB of a 27B model. The trained matrices are only 576 wide,
so a head is a ninth of their rank and not a hundredth. That flatters the tangent and the sketch. We have no trained updates at full width.

    python -m journal.code.heads.train dense 2e-3 64 10 --save fast
    python -m journal.code.heads.compare fast
    python -m journal.code.heads.compare 1000 5 2048 20

| MB | Trained at 2e-3, round 1 | Later | At 3e-4 | Fresh adapters at 1e-3 | Benchmark, heavy sites | Without |
|---|---|---|---|---|---|---|
| Dense | 414 | 529 | 177 | 791 | 654 | 585 |
| Linear | 691 | 775 | 176 | 1,067 | | |
| Heaviest | 538 | 613 | 176 | 971 | | |
| Means | 593 | 676 | 175 | 1,067 | | |
| Heaviest and means | 481 | 569 | 176 | 971 | | |
| Tangent | 528 | 547 | 177 | 851 | 654 | 585 |
| Means and tangent | 472 | 536 | 177 | 851 | | |
| Sketched | 419 | 540 | 177 | 958 | 666 | 604 |
| **Shipped, on a node with no tile** | 434 | 541 | 179 | 851 | 651 | 588 |
| **Shipped, with half of the tiles** | 424 | 535 | 178 | 825 | | |
| **Shipped, with all of them** | 414 | 529 | 179 | 791 | 652 | 584 |

Differences of about 1% are chance: the head's steps are powers of two, and a slightly different norm can tip one over.

The head also decides what sites train from. After 20 rounds at 2e-3, each on its own heads, the held-out loss had fallen from 2.225 in round 1 to:

| | Seed 1 | Seed 2 |
|---|---|---|
| Dense | 2.1606 | 2.1611 |
| Shipped, with all tiles (and a threshold of 0.14) | 2.1607 | 2.1613 |
| Shipped, with no tile | 2.1603 | 2.1606 |

## Choice

An *outline* keeps the heaviest sites whole, up to 256 components, and the means of the others. For counted records it costs almost nothing, and for
lossless ones 2.5 ns a value, which is 2% of their products. The probes then measure what the outline lacks, and what its head leaves.
If the first is over a fifth of the second, the node runs the SVD again with its own dense tiles in place of those rows of the outline.
Below a fifth, the patch could shrink by 2% at most. An uncut matrix needs no outline.

With the benchmark's 5,000 national sites on 21504 x 5376 the outline is enough, and the head takes 3.4 ns a weight. With the dense tiles it takes about 14 more.

A national node gets 6 G values for 267 M weights. So any projection is 22 times cheaper on the dense sum than on the factors, and dealing keeps most matrices on one node.
That is why the tangent and the sketch lost.

Sites that rescale their components can make the product of the mean factors far larger than the update. So its three terms are fitted to the probes' images by least squares,
which is a projection and cannot amplify.

The price is that a cut matrix's head depends on which tiles its node has. It is also no longer a function of the mean alone, which at first
[gave the heaviest sites' updates away](bugs/head-gives-the-heaviest-site-away.md). The rows named "shipped" above are from before that fix, whose entry has the later figures.

## Wrong guesses

- We took the covariance of the sites' changes for noise. It is in the benchmark, where every candidate that we ran is within about 3%. In real training it has strong directions, and the means alone cost 28% more.
  The first design had no use for the dense tiles.
- We expected the sketch to be useless. It does amplify noise, by 2 to 3% of the benchmark's bytes and 21% with fresh adapters, but it was the best of the losers in round 1.
- A better SVD gains nothing. Five power steps, 32 spare rows or a smaller shift each changed the bytes by under 0.3%.
