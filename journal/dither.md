# Rounding weights with a fixed dither

This describes release 0.3.0, and its code runs on that release. [The grid](grid.md) and [a site's state](site-state.md) say what changed since.

## The problem

A bfloat16 weight of 0.02 has a last place of 1.2e-4, and a round moves it by 1e-6 to 1e-4. Sites train on the rounded
base, and download whatever changes in it. So rounding must keep small changes, stay within one unit, and change few entries.

## Options

`python -m journal.code.dither` takes 512 x 512 weights of 0.02 through 500 random steps of 1e-6. "Kept" is the
projection of the base's movement on the true movement.

| Way | Kept, round 1 | Kept, round 500 | RMS error, round 500 | Entries changed in round 500 |
|---|---|---|---|---|
| Add each step to the last base, to nearest | 3% | 3% | 2.2e-5 | 1.2% |
| Round original + residual to nearest | 3% | 56% | 1.7e-5 | 3.0% |
| Dither each step into the last base | 102% | 99% | 1.9e-4 | 3.3% |
| Round original + residual with a fresh dither | 102% | 100% | 3.4e-5 | 28.0% |
| **The same with a fixed dither (shipped)** | 99% | 100% | 3.4e-5 | 3.3% |

Rounding to nearest has the smallest error in norm, and that misleads: its error points straight against the update, so
it undoes the training. The dither's error is twice as large and unrelated to the update. Dithering step by step is
unbiased too, but its error grows as the root of the rounds. A fresh dither changes eight times as many entries for nothing.

## Details that mattered

- **The tail has a dither of its own.** With the base's dither, the same entries go up in both roundings. For two changes
  of a quarter of a unit each, the RMS error was 0.87 units, against 0.61 with separate dithers. Neither is biased.
- **The error is not flat from round 1.** A first test demanded that, and failed: 0.37 units over the first hundred rounds
  and 0.49 over the last. Weights start on the grid, so the error rises until they have moved about a unit. Its ceiling
  is that of two independent roundings, 0.58 units, and the test holds every round to that ceiling plus 10% for scatter.
- **The same bytes on every processor.** A product of two bfloat16 values is exact in float32, so a fused multiply-add
  changes nothing, and the order of the sum is fixed. Factors under 2^-60 are dropped, since their products could
  underflow. AVX-512, AVX2, SSE2 and NEON (under emulation) gave equal bytes.
- **Branch-free source was not branch-free code.** GCC vectorized the first version only for AVX-512, which is all that
  we had timed. With masks in place of selects, a fold on AVX2 went from 167 to 321 million weights a second.
