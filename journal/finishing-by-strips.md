# Finishing a tile by strips, and quicker coders

## The problem

Release 0.6.0 took 251 ns a weight to finish a matrix with AVX-512, and 395 with AVX2. A pilot of 8 sites leaves a node about 25 ns a weight for its whole round.
With [the check of the starts sampled](sampled-starts.md), and without the products, 36 to 51 ns were left. Half of that was the coding of the grid, three times a round:
the last one decoded, the patch, and the new one whole.

All figures are nanoseconds a weight for 3072 x 5376 in bfloat16 at rank 64, from `python -m benchmarks.finishing`. They are of one thread of a Xeon whose other threads were
all busy, and which gave 93 GFLOPS in float32 and 3.4 GB/s of fresh pages. Runs of one build differ by up to a sixth. For the AVX2 figures the coders were built without
their AVX-512 loops, but BLAKE3 kept its own.

## The stages, before and after

"Before" already has the sample, and a survey that leaves out a slight head. Each figure is the median of five to seven rounds, from round 2 or 101 on.

| AVX2; AVX-512 | Young, before | After | Aged, before | After |
|---|---|---|---|---|
| Decode the last grid | 4.0; 3.0 | 2.7; 2.5 | 6.7; 5.4 | 4.0; 3.5 |
| Unpack and pack the residual, and the rest | 11.7; 10.2 | 4.6; 4.0 | 11.8; 10.9 | 4.3; 3.8 |
| Survey | 2.5; 2.2 | 1.7; 1.0 | 2.6; 2.2 | 1.6; 1.0 |
| Place | 4.2; 2.9 | 3.0; 2.1 | 4.3; 2.8 | 3.0; 2.0 |
| Sample the starts | 2.6; 2.0 | 1.7; 1.4 | 4.4; 3.7 | 3.2; 2.8 |
| Code the patch | 7.1; 6.9 | 3.3; 2.7 | 7.9; 6.8 | 3.1; 2.5 |
| Code the whole grid | 7.3; 7.1 | 3.5; 3.2 | 12.1; 11.6 | 5.0; 5.0 |
| Hash what is stored, and the plain grid | 1.3; 1.4 | 1.3; 1.4 | 1.5; 1.6 | 1.4; 1.4 |
| **In all** | 41; 36 | **22; 18** | 51; 45 | **26; 22** |

A tile of 576 x 28672 takes the same to within a tenth. Starts in float16 take 33 to 50 with AVX2, and in float32 about 86, with most of the difference in the coders.

## What each change gains by itself

With AVX2, aged.

| Change | Gain |
|---|---|
| The survey leaves out a head of under 1/16 of the median weight. The sample corrects for what that misses. | 3.5 |
| A new model's manifest names the residual as it is stored, so its 8 plain bytes are not hashed | about 2.2 |
| The residual stays packed, and each pass unpacks its strips. Packing has a loop for each width. | 3.3 |
| One visit to each strip moves, packs, surveys and places it, with prefetching | about 3 |
| The flags' rANS keeps its states in registers, and has no branch or division in its chain. Contexts are worked out once, and moves are measured in blocks. | 14 |
| Only one stretch in seven is counted for the odds of a move. A patch is as long as before, to a thousandth. | 0.9 for the patch, 0.6 for the whole grid |
| Contexts and the encoder in AVX-512 | about 0.6, there only |
| The sample's bounds in float32, with prefetching | 1.0 |
| Placing with its sums in registers | 0.3 |

The packed residual also saves memory. A usual round in bfloat16 peaks at 6 resident bytes a weight beside its inputs, and the hardest that we could build at 12.
The strips of one matrix go to any idle cores, and the two coders and the hash run side by side. Each coder is one stream, so it takes one core.
A matrix of 2048 x 28672 took 1.0 s on one thread, and 0.41 to 0.48 s on four.

Given the same steps, the cells, patches, traces, packed residuals and starts of five cases of 1203 x 2100 had the bytes of 0.6.0's, and each release read the other's whole grids.
Under the sanitizers, libFuzzer ran 91,124 cases of the portable coder and a random driver 193,461 of the AVX2 one, and found nothing.

## A site

| Aged; AVX2 and AVX-512 | Before | After | How |
|---|---|---|---|
| Apply a patch | 3.6; 2.3 | 2.8; 2.1 | With AVX2, a state is split into two halves of 16 bits, so a vector holds 16 lanes |
| Write a trace, and follow one | 1.4; 1.4 | 0.7; 0.7 | One native pass in place of five of numpy |
| A start of rank 64 | 3.5; 2.4 | 2.3; 1.7 | Summed in float32, as below |
| A start of rank 16 | 6.7; 3.8 | 4.4; 2.9 | The same, which by itself gave 5.1; 3.1. The rest came with other work on the products. |

A start must keep its bytes, which are defined in float64. So the float32 sum is rounded from both ends of its possible error. If any of 256 entries gives two answers,
that line is done again in float64. This is only for bfloat16. A start with exact zeros in most lines pays for both ways.

## What lost, or was not built

| Idea | Verdict |
|---|---|
| A reciprocal in place of placing's division | No gain: 2.97 against 3.03. |
| The survey's sums in registers | No gain that we could measure: 1.8 against 1.5, and 1.5 again with prefetching. A quarter of the loop had waited for the third-level cache. |
| A fold in bands of 2,048 columns | Kept. It gains 0.3 at a width of 28,672, and nothing at 5,376. |
| Strips that fit the second-level cache | Not possible at real widths. The products need 64 rows, which are 2.7 MB at 5,376 columns. |
| Code the whole grid only every few rounds, and store plain cells for the node | Not built. It would save about 4 ns, but store a byte more a weight. By our count, copying that costs a large cluster more than the coding does. |
| A whole grid without the dither as its context | Not built. It would be quicker, but by the earlier entropies twice as long in round 1, where every site fetches it. Older clients would need the old encoder beside it. |
| Code the whole grid after the publish | Not built. The manifest must name it, and a version is published only when all of it is durable. |

## What is left

Finishing is near the 20 ns that we had computed as its floor, but that floor included the products, and these figures do not. With products, reading and writing,
a node stays above the pilot's 25. The coders are still nearly half. They hash the dither and step a rANS for every cell, three times a round, though few cells move.
Less needs a format whose work follows the moves.

## The resulting speeds

`python -m benchmarks.finishing` gave these nanoseconds a weight on one thread of a fully loaded Xeon, for 3072 x 5376 in bfloat16, without the round's products.

| | AVX2 | AVX-512 |
|---|---|---|
| A node finishes a tile, early on | 22 | 18 |
| The same after 100 rounds | 26 | 22 |
| A site applies a patch | 2.8 | 2.1 |
| A site makes its start of rank 16 | 4.4 | 2.9 |

These are CPU nanoseconds on one core of an AMD EPYC VM with AVX2, as medians of three runs. The sites have ranks 4 to 64, and upload within 0.1.

    python -m benchmarks.sums --shape 10752 5376 --sites 500
    python -m benchmarks.finishing

| For each uploaded value | | For each weight, after the close | |
|---|---|---|---|
| A site hashes and codes it | 13 | The norm and the next head | 14 |
| A gateway decodes and measures it | 5.7 | The next residual | 5.6 |
| A merger decodes and stacks it | 3.6 | The grid, its codes and the hashes, in round 2 | 9.5 |
| The products | 31 | The same in round 101 | 11 |

With AVX-512 VNNI the products take about half as long. Those of lossless uploads take two to three times as long.
