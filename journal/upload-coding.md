# Coding an upload against its start

## The problem

On a link of 20 Mbit/s a rank-64 site needs 188 s for its 117 M float32 values, and the slowest 5% of the sites are all of rank 64.
So a tenth of a bit a value is 0.6 s of the turnaround, and a nanosecond of coding on four cores is 0.03 s. Bits came first.

All figures are from real training (`code/upload_samples.py`): eight sites of ranks 4 to 64 on the last four layers of SmolLM2-135M,
AdamW, batches of 128 tokens, merged by the product's own arithmetic. That is far less data than a real round has, and the matrices
are 192 to 1,536 wide, so side information weighs several times more than at 4096.

| Run | Text | Rate | Steps a round |
|---|---|---|---|
| notes | the made-up clinic notes, the same 2,048 tokens each round | 3e-4 | 10 |
| prose | Python's reference, likewise | 3e-3 | 10 |
| slow | the same | 2e-4 | 50 |
| code | Python's library, new text each round | 3e-4 | 16 |

## What each part gains

Bits a value at rank 64 with one part taken out of the shipped coder. Every record's lead and tables are counted.

| | notes, round 8 | prose, round 8 | code, round 3 |
|---|---|---|---|
| **Lossless float32** (32 before) | **23.42** | **24.89** | **23.63** |
| No prediction from earlier components | 23.57 | 25.23 | 24.25 |
| **Lossless bfloat16** (16 before) | **7.43** | **8.89** | **7.64** |
| No prediction | 7.56 | 9.24 | 8.25 |
| No context from the start's exponent | 7.46 | 8.89 | 7.68 |
| **Tolerance 0.1** | **2.29** | **2.89** | **2.07** |
| Each component rounded by the same share of its own change | 3.13 | 3.21 | 2.96 |
| The dither not subtracted again | 2.68 | 3.37 | 2.42 |
| No prediction | 2.37 | 3.20 | 2.31 |
| The same noise for weak components as for strong | 2.31 | 2.89 | 2.14 |
| No context from the dither | 2.32 | 2.90 | 2.11 |

- **Round for the product.** Only `B A` reaches the model. Noise in a row of A costs as much as its column of B is long, and the
  head's later columns are short, so their rows can be very coarse. This was the largest gain. A row's noise is capped at a fifth of
  the row, so that it stays near its start for the merge's float32 path; the cap cost nothing in these runs.
- **Subtract the dither.** Random rounding has twice the variance of a shifted grid, which is half a bit. Where a step is over 8 times
  the spread, subtracting adds more noise than it removes, and is left out. Both ways are unbiased.
- **Predict across components.** All components are moved by the same activations and gradients. The weights come from a Cholesky
  factorisation of the change's Gram matrix, and are rounded in turn so that each makes up for the last.
- **Cells of a power of two.** Every cell but the two at zero lies inside one octave, so its raw bits waste nothing. The octave in a
  cell at zero is sent in unary, its ideal code. One design then serves every dtype: bfloat16 costs 16 bits less than float32, within 0.02.

## What lost

Entropy estimates, not built.

| Idea | Bits gained | Why not |
|---|---|---|
| A scale for each position, from earlier components | -0.05 to 0.01 | Adam gives every entry the same step. I had expected the most from this. |
| A scale for each component | -0.08 to 0.06 | Likewise. It ships only because a step is needed anyway. |
| Predicting from the first 4, 8 or 16 components only | 0.3, 0.4, 0.6 of 0.8 (code, rank 64) | All 63 cost about a nanosecond. |
| Predicting from the head's own components too | up to 0.40 on B in notes and slow; -0.12 to 0.05 in code | It looked like the next large gain, but came from sites that saw the same text each round. |
| The same from the part of the head that a site does not train | about 0 | |
| A trellis or lattice quantiser | at most 0.25, in theory | Under 1.5 s of the round, for a search in every site's encoder. Not tried. |

Prediction can lose. After only 10 steps of Adam many entries have moved by the full rate times the steps, and the change has two sharp
peaks, which a prediction smears: rank 4 in notes takes 3.00 bits with it and 2.92 without. The choice goes by variance alone.

## Speed

CPU nanoseconds a value at rank 64, without hashing, best of 15 on a machine with more busy threads than cores. They vary by a third
from run to run.

| | Code | Decode | Code at 0.1 | Decode at 0.1 |
|---|---|---|---|---|
| On the heads' coder: scalar rANS, strided loads | 12.7 | 6.2 | 15.0 | 6.7 |
| 32 lanes of rANS in AVX-512, and transposes by blocks | 7.1 | 4.5 | 12.2 | 3.0 |
| That code built for AVX2 | 43 | 35 | 102 | 33 |
| AVX2, with sums in vectors of its own width | 14.7 | 11.7 | 29 | 10.1 |
| AVX2, with its own rANS and the error measured while coding | 11.4 | 7.1 | 21 | 5.4 |

The vector rANS has 12-bit tables in place of 15, and cost under 0.01 bits. GCC keeps a 64-byte vector in memory when registers are
narrower, which made AVX2 slower than SSE2; nothing showed that until it was built and timed.

The roofline for rounding is its sums: 256 multiply-adds a value at rank 64, for the update's norm, the prediction and the measured
error. They may not be fused, since a resend must have the same bytes on any processor, and they are about a third of the time. An
estimated error would save 96 of them, but then the tolerance would not be a bound. So at 0.1 four busy cores make 0.8 Gbit/s and not 1.

## Updates as small as float32's rounding

A fuzz found 18 of 23,122 records beyond their tolerance. A site's B starts as the head's over its scale, in float32, so it misses the head by up to
6e-8 unless the scale is a power of two. The coder measured the update from that start, and the cluster counts it from the head.

A second fuzz aimed at this, with steps of 1e-9 to 1e-3 of the factors and a reference in long double:

| | Records | Rounded | Over the tolerance | Stated over 1% off | Refused by the cluster's check |
|---|---|---|---|---|---|
| Before | 12,000 | 9,049 | 498, by up to 3.6 times | 1,499 | 133 |
| Now | 24,000 | 7,953 | 0 | 0 | 0 |

The error's own norm was always true. Now an update under a hundred times the most that the start can miss is sent exactly, and that miss comes off a larger
one before the tolerance is applied. Measuring from the head itself was not tried: it needs the start in float64, for updates that no training makes.

## Other choices

- The tolerance holds for each matrix. Sharing it out over a whole upload would save more, and could leave a small matrix as noise.
- A site codes everything before it sends, since a pack's name is the hash of its parts. That is about half a second of 18 or 149 ([more](coding-in-runs.md)).
- A version is kept while uploads that are coded against it are. Its head shares a blob with its residual, so it cannot be kept alone.
- The fuzzer found nothing in 330,000 runs with the address and undefined-behaviour sanitizers.

## The coder's speed

CPU nanoseconds a value for 224 matrices of 4096 x 4096 in float32, from `python benchmarks/uploads.py` on 4 cores of an AMD EPYC
VM, as medians of three runs that differ by up to a quarter. Coding includes hashing. A gateway decodes a record to
judge it, and a merger to add it. Each pair is lossless, and then at a tolerance of 0.1.

| Rank | Code | Decode to judge | Decode to merge | Gbit/s coded |
|---|---|---|---|---|
| 4 | 14.1, 15.2 | 5.1, 5.3 | 4.9, 5.0 | 3.6, 0.36 |
| 16 | 11.2, 11.2 | 4.2, 3.9 | 4.1, 3.6 | 6.6, 0.74 |
| 64 | 13.8, 18.1 | 4.8, 4.6 | 4.9, 4.2 | 5.5, 0.56 |

A site codes on up to 8 threads, and sends once all is coded. At 0.1 those cores take 0.06 s at rank 4 and 0.59 s at rank 64, which is
longer than a link of 1 Gbit/s needs for the bytes. Decoding the heads that it started from adds about half as much again; `--heads` includes that.
To decode uploads, a node keeps the heads in memory. At this size they take 235 MB.
