# Making the download smaller still

This describes release 0.3.0, and its code runs on that release. [The grid](grid.md) and [a site's state](site-state.md) say what changed since.

## The problem

With each step coded given the old exponent, and the head at 10.5 bits a value, a full-size version is about 560 MB,
of which the head is 154 MB. On smaller matrices the head is most of it: 60% at 1024 x 1024, and 98% in a real run.

| Idea | Gain | Decision |
|---|---|---|
| Round the head to a grid matched to the residual | 17% of a full-size version in round 1, 6% in round 100 | Shipped |
| The dither as context | 22% of the patch in round 1, 4% in round 3; in the real run 14% in round 30 | Shipped |
| Row and column scales as context | None in the real run; 12% of a patch that is clearly uneven | Shipped |
| An 8-bit head, or fewer fraction bits | Gains early and loses late | Rejected |
| The head coded against the last one | 5% to 12% of a full-size version; up to 47% in the real run | Built, not shipped |
| History as context | 5% to 7% of the patch; in the real run 18% in round 30 | Rejected |
| A base that may lag | 16% to 39% of the patch | Rejected |

## Method

Two sources of updates go through the real arithmetic and the real coder. The code is in [code/downloads](code/downloads).

- **Simulated:** one matrix of 1024 x 1024 and 32 sites of ranks 4 to 64 that continue from the head. A round adds
  0.9e-5 RMS to the residual. The head grows from 3e-5 RMS to 9e-4 in 500 rounds. "Full size" scales its bits a weight
  and bits a head value to 224 matrices of 4096 x 4096.
- **Real:** 8 sites train the last three layers of SmolLM2-135M-Instruct on different Python packages, 5 steps of 128
  tokens a round. One layer's seven matrices are measured, and the recorded updates are replayed for each variant.
  It is a small run, in which the head holds nearly all of each update.

```
python journal/code/downloads/train_updates.py updates 30
python journal/code/downloads/compare_heads.py 500       # or: 30 updates
python journal/code/downloads/compare_patches.py 100     # or: 30 updates
```

## A coarser head

The residual is taken against the head as published, so a coarse head costs no exactness. Its rounding error does go
into the patch, anew in every round. Each cell is head bits a value + patch bits a weight = MB at full size.

| Head | Round 1 | Round 3 | Round 30 | Round 100 | Round 500 |
|---|---|---|---|---|---|
| bfloat16 | 10.5 + 0.65 = 462 | 10.5 + 0.82 = 539 | 10.5 + 0.86 = 557 | 10.5 + 0.86 = 558 | 10.5 + 0.87 = 564 |
| 5 fraction bits | 8.5 + 0.66 = 432 | 8.5 + 0.82 = 511 | 8.5 + 0.87 = 533 | 8.5 + 0.89 = 545 | 8.5 + 1.05 = 618 |
| 3 fraction bits | 6.5 + 0.66 = 405 | 6.5 + 0.83 = 488 | 6.5 + 0.98 = 554 | 6.5 + 1.15 = 637 | 6.5 + 1.53 = 813 |
| 8-bit integers | 6.8 + 0.66 = 408 | 6.8 + 0.82 = 487 | 6.9 + 0.88 = 516 | 6.9 + 0.94 = 545 | 6.9 + 1.27 = 700 |
| Grid at 0.125 | 5.7 + 0.66 = 392 | 6.0 + 0.83 = 477 | 7.6 + 0.86 = 517 | 8.4 + 0.86 = 529 | 9.5 + 0.88 = 552 |
| **Grid at 0.25** | 5.0 + 0.66 = 385 | 5.0 + 0.84 = 470 | 6.6 + 0.88 = 512 | 7.5 + 0.89 = 526 | 8.7 + 0.89 = 547 |
| Grid at 0.5 | 4.5 + 0.67 = 383 | 4.4 + 0.89 = 483 | 5.7 + 0.94 = 526 | 6.5 + 0.95 = 540 | 7.8 + 0.96 = 565 |
| Grid at 1 | 4.0 + 0.71 = 395 | 3.9 + 1.02 = 536 | 4.8 + 1.10 = 588 | 5.6 + 1.12 = 611 | 6.9 + 1.13 = 631 |

A fixed width is wrong at both ends. It wastes bits while the head is small, and once the head has grown its error
swamps the residual: 8-bit integers lose to bfloat16 by round 500. The right step is set by the residual. "Grid at 0.25"
rounds every value of `b` and `a` so that each adds the same error to the product, and all together a quarter of the
norm that the round adds to the residual anyway. The steps are powers of two, so the head is still plain bfloat16, and
the coder finds the grid by itself. That share is best or within 1% of it in every column.

In the real run, as total bits a weight at the matrices' own sizes:

| Head | Round 1 | Round 3 | Round 10 | Round 30 |
|---|---|---|---|---|
| bfloat16 | 1.95 | 1.96 | 1.96 | 1.98 |
| 5 fraction bits | 1.59 | 1.60 | 1.64 | 1.70 |
| 3 fraction bits | 1.24 | 1.28 | 1.38 | 1.53 |
| 8-bit integers | 1.26 | 1.29 | 1.35 | 1.46 |
| Grid at 0.125 | 1.77 | 1.82 | 1.89 | 1.92 |
| **Grid at 0.25** | 1.65 | 1.72 | 1.82 | 1.86 |
| Grid at 0.5 | 1.49 | 1.57 | 1.71 | 1.77 |
| Grid at 1 | 1.32 | 1.39 | 1.56 | 1.63 |

There a coarser head would win, because the patch is nearly free. We kept 0.25. It is the best share at full size, where
bytes hurt most, and we have tested training only at that share: over rounds 21 to 30 the mean training loss was 2.4960
with the grid and 2.4961 without. When the head holds a whole update, the grid is finer than bfloat16 and changes nothing.

We had not expected that bfloat16 itself becomes too coarse. By round 30 of the real run the step of the residual had
grown from 4e-7 to 1.6e-6 RMS, in line with the rounding error of a head of 6e-4.

Our first try at fewer fraction bits rounded ties away from zero. That inflated the head by a third in 100 rounds.

## The head against the last one

`against_last.py` predicts each component by a mix of the old ones and sends a patch from that prediction. It is
lossless, and its product is exact under any BLAS. Bits a value, on the grid at 0.25:

| Round | 1 | 3 | 10 | 30 | 100 | 500 |
|---|---|---|---|---|---|---|
| Simulated, alone | 5.05 | 5.04 | 5.93 | 6.64 | 7.48 | 8.72 |
| Simulated, against the last | 4.03 | 3.36 | 3.48 | 3.58 | 3.70 | 4.16 |
| Real, alone | 8.87 | 9.22 | 9.75 | 9.86 | | |
| Real, against the last | 8.87 | 6.33 | 5.82 | 5.14 | | |

This is the best of the ideas that are left. It is not shipped because new and lagging sites still need the head alone.
So each version would have a second head file and a hash of the decoded head, and a pull would choose between them.

## More context for the patch

Bits a weight, with a full bfloat16 head. The rows for history code each group of entries apart, without the dither.

| Context | Simulated, round 1 | 3 | 10 | 100 | Real, round 1 | 10 | 30 |
|---|---|---|---|---|---|---|---|
| The old exponent | 0.836 | 0.854 | 0.857 | 0.861 | 0.021 | 0.036 | 0.056 |
| and scales | 0.836 | 0.854 | 0.857 | 0.861 | 0.021 | 0.036 | 0.056 |
| **and scales and the dither** | 0.654 | 0.820 | 0.851 | 0.861 | 0.013 | 0.029 | 0.048 |
| The exponent and the last round's step | 0.836 | 0.814 | 0.817 | 0.820 | 0.021 | 0.034 | 0.052 |
| The exponent and the last change ever | 0.836 | 0.802 | 0.793 | 0.806 | 0.021 | 0.032 | 0.046 |
| Shipped, with a slack of 0.05 units | 0.564 | 0.692 | 0.719 | 0.724 | 0.006 | 0.013 | 0.022 |
| Shipped, with a slack of 0.25 units | 0.376 | 0.480 | 0.519 | 0.529 | 0.004 | 0.008 | 0.014 |

- **The dither.** Until the residual nears one unit in the last place, only entries with a dither near 0 or 1 can move.
  At the reference that lasts a few rounds. With small real residuals it lasts far longer, and it needs no state.
- **Scales.** We expected real residuals to be uneven. In this run they are not: the logarithm of a row's or column's
  mean step has a deviation of only 0.08 to 0.15, and the encoder leaves the scales out. With a deviation of 0.3, 0.7
  and 1.2 at the reference on 1024 x 1024, they save 3%, 12% and 22%. We kept them for runs that are less even than
  ours. They cost a pass in the encoder, and serve the head's columns too.
- **History.** An entry that has just stepped up is near its lower edge. To know its last change, every site and merger
  would keep two more bits a weight, 940 MB at full size, and a whole base would have to carry them too.
- **Lag.** Most steps are an entry flickering across one edge. Letting it stay while it is within a slack saves more
  than any context, and the error in norm hardly grows. But the error is then biased against what was learned. With a
  slack of 0.05 units the base carried 64% of the residual in round 1, and 11% in round 30 of the real run. The dither
  exists to prevent that loss. The base would also depend on the path, not just on the original and the residual.
