# A benchmark whose rounds move the weights as training does

## The problem

Every figure so far was for a round that moves the residual by 1e-5, in RMS. We had never measured that number. So [8 sites trained](size-of-a-round.md) the last two layers of
pythia-410m on eight kinds of text, at rank 16 and with the default recipe, and the product's own functions made each head and residual. 1e-5 is what 50 steps give.

| Steps | The mean update | The residual's move | The patch, bits a weight |
|---|---|---|---|
| 200 | 3.0e-4 | 2.8e-5 | 0.28 |
| 1,000 | 1.1e-3 | 1.6e-4 | 1.09 |

The patch, and the work of coding and decoding it, grow with the move. So the benchmark had made both look too small. Its pilot also had mixed ranks and a new model,
where the target has rank 16 and a model of 20 rounds.

A pilot now moves by 3e-5, and by 1.5e-4 with `--long-rounds`. A crowd with five heavy sites acts as about 44 equal ones, and their updates hardly correlate outside the head.
From that we computed 1e-5 and 6e-5 for it. No crowd was trained.

## The spectrum

A design that sends the move as factors looks better the steeper its spectrum is. We expected to need a new generator. We did not: the covariance of the sites' noise
has one step of 16 components for each site, as high as its weight. Only the weights were wrong. With a sigma of 1.2, eight log-normal weights act as two to six equal ones, by the seed.

These are the singular values over the move's norm, in the third round of a 1024 x 2048 matrix, with the head rounded as a node rounds it.

| | Values 1, 16, 64 and 128 | Components for half of the square | For 90% |
|---|---|---|---|
| Real, 200 steps | 0.15, 0.11, 0.075, 0.043 | 40 | 119 |
| Real, 1,000 steps | 0.18, 0.13, 0.061, 0.038 | 24 | 104 |
| A sigma of 1.2, nine seeds | 0.16 to 0.25, 0.10 to 0.14, 0.06 to 0.07, 0.04 | 19 to 32 | 93 to 114 |
| **0.4, as after 20 rounds; short rounds**, five seeds | 0.14 to 0.17, 0.11 to 0.13, 0.07 to 0.08, 0.05 | 30 to 45 | 138 to 141 |
| **The same, long rounds** | 0.14 to 0.18, 0.11 to 0.13, 0.07 to 0.08, 0.04 | 26 to 40 | 125 to 126 |
| 1,000 sites, of which five are heavy | 0.11, 0.10, 0.074, 0.054 | 63 | 194 |

So the pilot has 0.4, which errs on the flat side. The move itself no longer depends on the seed either: it was 2.3e-5 to 3.3e-5, and is 3.4e-5.
That is an eighth more than is asked for, since the head's rounding comes on top of the noise.

The warm-up of a pilot leaves only 2.5 rounds' move where 20 rounds would leave 4.5 or more, since the head's 48 spare components take up the rest.

## What else a real round has

- **Proofs.** A verified upload names its training, and the ledger guards that name. With such ids, 10,000 uploads made 3.5 to 7.5 times as many proposals. Every site now sends one.
  A node also skips its statistical tests of the start for them, which the benchmark had been paying for.
- **No pause.** The benchmark checked each round and waited for the cluster to settle before the next. That would hide any work that is left for later. `--no-pause` checks all rounds at the end.
- **One large node.** Eight small nodes hid that one node takes in uploads with two cores, however many it has. The goal `large-node` shows it.
